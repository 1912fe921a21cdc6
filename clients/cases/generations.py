"""A name's generations, with an account service that lies about them."""

from stage import PASSWORD, Stage


def name_in(stage: Stage, generation: int) -> str:
    return f"{stage.name}\x1f{generation}" if generation else str(stage.name)


def expect(stage: Stage, outcome: str, generation: int, earlier: list[int]) -> None:
    credentials = [stage.fleet.credentials(name_in(stage, number), "--scope", "status") for number in earlier]
    if outcome == "confirmed":
        outcome += " " + name_in(stage, generation).encode().hex()
    stage.expect(outcome, "generation", stage.name, generation, *credentials)


def a_generation_is_taken_only_once_all_earlier_ones_are_locked_or_deleted(stage: Stage) -> None:
    stage.enroll()
    expect(stage, "confirmed", 0, [])
    expect(stage, "denied", 1, [0])
    assert stage.fleet.rust("delete", name_in(stage, 1), deadline_ms=60_000) == "locked"
    expect(stage, "denied", 2, [0, 1])
    expect(stage, "denied", 2, [1, 1])
    for generation, earlier in [(2, [1]), (1, []), (-1, []), (100, [])]:
        expect(stage, "invalid", generation, earlier)
    stage.expect("invalid", "generation", name_in(stage, 2), 0)
    stage.expect("erased", "erase", PASSWORD)
    expect(stage, "denied", 2, [0, 1])

    stage.enroll()
    for left in reversed(range(10)):
        stage.expect(f"wrong {left}", "recover", f"typo-{left}")
    expect(stage, "confirmed", 2, [0, 1])
    stage.expect("locked", "status")
    stage.name = name_in(stage, 2)
    stage.new_phone()
    stage.expect("enrolled 10", "enroll", "pear-orchard-77", stage.key)


ALL = [a_generation_is_taken_only_once_all_earlier_ones_are_locked_or_deleted]
