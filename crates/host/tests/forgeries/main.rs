//! Three edits to code that is only for speed once compiled. This asks the compiler to make them, and their like.

#[path = "../../../kernel/tests/forgeries/compiler.rs"]
mod compiler;

#[test]
#[ignore = "slow"]
fn the_host_can_reach_no_key_no_plain_command_and_none_of_rafts_state() {
    compiler::refuses_just_what_is_marked(include_str!("attempts.rs"));
}
