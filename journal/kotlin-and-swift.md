# Kotlin and Swift over the Rust client

Hushline's people hold phones, and we had clients for Rust and TypeScript. Porting the second had shown what a port costs: every rule about
tries in doubt is written twice, and a bug that the simulator found in one had to be mended in both. So Kotlin and Swift get no port. They call
the Rust client through UniFFI, and [`crates/mobile`](../crates/mobile/src) decides nothing about a guess.

The options below were weighed by reading, and only the chosen ones were built.

## Cancelling

We had expected to export the client's calls as they are, and write no Kotlin or Swift. UniFFI 0.33's Kotlin drops the Rust future when a
coroutine is cancelled, but its Swift ignores a cancelled task, so a call would have run on to its deadline and could have spent a guess after
the person had left.

| option | verdict |
|---|---|
| `account.cancel()` | It is lost if it comes before the call has begun, and may hit the next call if it comes late. |
| Patch the generated Swift | We would have to keep the patch working. |
| One exported `call(request, cancellation)`, and a hand-written `Account` in each language | Chosen. It is under 110 lines each, mostly comments, and lets the obstacle callback be a plain closure. |

A call is not spawned on a runtime of ours. Aborting a spawned task is asynchronous, so the app could read "nothing was sent" and the task
then send its proof. The app's own coroutine or task polls the call, and once it has ended, `mayBeCommitted` is final. The price is that
sealing and the TLS handshake run on the caller's thread, which in Kotlin may be the main one. Stretching and DNS do not.

## Sharing an account

In Rust the borrow checker makes an app drop `prepare` before the next call. Behind a plain lock, a person would instead wait for a preparation
that is stuck, and then again for the call. So any call ends the preparation, and carries on from where it got to. Other calls queue. Refusing
a second call would have caught a double tap, but would also refuse an app that cancels one call and at once makes another.

## Keeping it out of the ordinary build

A workspace of its own would have had a second lock file, which would go stale whenever the client's dependencies changed. The crate is a
member that is empty without its features: `cargo tree --workspace` shows no UniFFI. The dependency audit turns the feature on.

## What has run

On a shared and busy x86-64 Linux machine of 32 cores:

| | result |
|---|---|
| Kotlin 2.4 on JDK 17, and Swift 6.0 | each passes the 20 shared cases and [7 for the boundary](../clients/cases/native.py) against real fleets, and runs its example and the guide's |
| `cargo check` for Android (arm64, armv7, x86-64) and iOS (device, simulator) | passes, with AWS-LC's C left out; CI repeats it for arm64, armv7 and the iOS device |
| the library as it would be packaged, built for x86-64 Linux | 5.5 MB stripped, and 2.3 MB with gzip |
| Swift's compiler on disk | 1.3 GB, from 2.4 GB with its debugger, editor tools and static libraries |

With no compiler cached and the Rust dependencies already built, `.ci/clients` took 2 min 31 s for all three languages and the type-check.
We planted three bugs, and the case meant for each failed: a trimmed password, an inverted `mayBeCommitted`, and a preparation that does not give way.

The vectors that cross the boundary are those from a password to the stored verifier and wrapped key. The rest never leave Rust, and its tests run them.

**Nothing has run on a phone, and nothing has been linked for one.** We had no Android NDK and no Apple SDK. The Gradle files, `cargo ndk` and
`xcodebuild` are untried, and so is compiling AWS-LC for those targets. Time spent stretching on a real phone is unmeasured.

## What tripped us

- A Kotlin data class prints its byte arrays, so a logged outcome would have shown the key. Outcomes print through Rust's `Debug`, and a case checks it.
- Debian's JNA ignores `jna.boot.library.path`. It does search the class path, so the check needs no installed package.
- The generated Kotlin calls `Reference.reachabilityFence`, which makes Android 9 the oldest that it supports.
- An app's own stack cannot report a bad certificate as such, since the client recognises only its own TLS errors. It shows as unreachable.
