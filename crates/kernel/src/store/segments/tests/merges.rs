use super::*;

/// Changes a third of the accounts in every way, and enrolls some.
fn changes(state: &Model, round: u8, dice: &mut SmallRng) -> Model {
    let mut changes = accounts(100, dice);
    for old in state.values().map(RowBuf::row) {
        if !old.key.is_an_accounts_own() || old.head[0] == CLOSED {
            continue;
        }
        let (key, item) = (old.key, dice.random_range(2..u64::MAX));
        changes.extend(match dice.random_range(0..12) {
            0 => vec![row(key, &[round], Record::AsBefore)],
            1 => vec![row(key, &[round], Record::None)],
            2 => vec![row(key, &[CLOSED], Record::None)],
            3 => vec![
                row(key, &[round, 1], Record::Some(&[round; 169])),
                row(Key { item, ..key }, &[], Record::None),
            ],
            _ => Vec::new(),
        });
    }
    changes
}

fn apply(state: &mut Model, changes: &Model) {
    for (key, change) in changes {
        let (change, before) = (change.row(), state.remove(key));
        let record = match (change.record, &before) {
            (Record::AsBefore, Some(before)) => before.row().record,
            (record, _) => record,
        };
        if change.head == [CLOSED] {
            state.retain(|other, _| other.hash != key.hash);
        }
        state.extend([row(*key, change.head, record)]);
    }
}

#[test]
fn merges_give_the_latest_rows_and_a_box_that_skips_some_writes_the_same_bytes() {
    for seed in 0..10 {
        let (dice, disk) = (&mut dice(seed), &mut MemoryDisk::default());
        let mut state = accounts(500, dice);
        let old = write(disk, name(OLD, 1), &state);
        let mut late = disk.clone();
        let mut young = write(disk, name(YOUNG, 1), &Model::new());
        let mut history = Vec::new();
        for round in 2..8 {
            let changes = changes(&state, round, dice);
            apply(&mut state, &changes);
            let planned = bytes(&changes) + young.summary().row_bytes;
            let inputs = vec![scan(&changes), all_of(&young)];
            young = merged(disk, name(YOUNG, round.into()), inputs, planned).unwrap();
            history.push(scan(&changes));
        }

        let (name, inputs) = (name(OLD, 8), vec![all_of(&young), all_of(&old)]);
        let folded = merged(disk, name, inputs, bytes(&state)).unwrap();
        assert_holds(disk, &folded, &state);
        assert_eq!(folded.summary.disputed, 0);

        let inputs = history.into_iter().rev().chain([all_of(&old)]).collect();
        merged(&mut late, name, inputs, bytes(&state));
        assert!(late.file(folded.file()) == disk.file(folded.file()));
    }
}

#[test]
fn an_accounts_writes_may_fill_many_pages_and_all_go_when_it_is_closed() {
    let (dice, disk) = (&mut dice(1), &mut MemoryDisk::default());
    let (mut state, busy) = (accounts(300, dice), account(dice));
    state.extend([aged(Key::of(busy), dice)]);
    let ids = (0..999).map(|_| Key::of_write(busy, TryId(dice.random())));
    state.extend(ids.map(|key| row(key, &[], Record::None)));
    let old = write(disk, name(OLD, 1), &state);
    assert_holds(disk, &old, &state);

    let closing = Model::from([row(Key::of(busy), &[CLOSED], Record::None)]);
    apply(&mut state, &closing);
    assert_eq!(state.len(), 301);
    let inputs = vec![scan(&closing), all_of(&old)];
    let new = merged(disk, name(OLD, 2), inputs, bytes(&state)).unwrap();
    assert_holds(disk, &new, &state);
}

#[test]
fn a_row_that_cannot_follow_its_older_one_is_disputed_for_good_and_both_are_kept() {
    let (dice, disk) = (&mut dice(2), &mut MemoryDisk::default());
    let keys = Vec::from_iter((0..600).map(|_| Key::of(account(dice))));
    let rows = |keys: &[Key], head, record| {
        Model::from_iter(keys.iter().map(|key| row(*key, &[head], record)))
    };
    let record = Record::Some(&[1; 169]);
    let mut segment = write(disk, name(OLD, 1), &rows(&keys, 5, record));
    let (bad, good) = keys.split_at(300);
    // The second contradicts the first in its turn. The others follow it.
    for (index, head) in (2..).zip([4, 3, 9, CLOSED]) {
        let newer = rows(bad, head, Record::None);
        let inputs = vec![scan(&newer), all_of(&segment)];
        let new = merged(disk, name(OLD, index), inputs, 120_000).unwrap();
        assert_eq!(new.summary.disputed, 300);
        segment = new;
        let get = |key| segment.get(disk, key).unwrap().unwrap();
        for key in bad {
            let (newer, older) = (get(*key), get(key.displaced()));
            assert!(newer.row().is_disputed && newer.row().head == [head]);
            assert!(older.row().head == [5] && older.row().record == record);
        }
        assert!(good.iter().all(|key| !get(*key).row().is_disputed));
    }
}

#[test]
fn the_halves_of_a_partition_each_get_their_own_rows() {
    let (dice, disk) = (&mut dice(3), &mut MemoryDisk::default());
    let state = accounts(2000, dice);
    let whole = write(disk, name(OLD, 1), &state);
    for number in partition().parts(12) {
        let (part, mut own) = (Partition::new(12, number).unwrap(), state.clone());
        own.retain(|key, _| part.keys().contains(key));
        let name = Name {
            partition: Some(part),
            ..name(OLD, 2)
        };
        let inputs = vec![Scan::of(&whole, part.keys().start)];
        let new = merged(disk, name, inputs, bytes(&own)).unwrap();
        assert_holds(disk, &new, &own);
    }
}
