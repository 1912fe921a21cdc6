# In Swift a panic ended the app

**How it showed.** An enrollment whose stretch found no memory ended the process, with "Fatal error: 'try!' expression unexpectedly raised an error". Kotlin threw an exception, as both should.
An independent review found this bug.

**Cause.** UniFFI turns a panic into an error, but its Swift calls every function that has no `Result` by `try!`.

**Fix.** The exports that allocate much, start threads or use the network now give a `Result`: `call`, `prepare`, `typed` and `refresh`. A call throws. A preparation or `typed` that fails leaves the work to the tap.
The generated code still has `try!` around handles, getters and pure functions of text.

**Cost.** In Swift, `refresh` now needs `try`.

**Test.** `a_stretch_that_finds_no_memory_throws_and_the_app_lives_on` in `clients/cases/native.py`, which limits the phone's address space.
