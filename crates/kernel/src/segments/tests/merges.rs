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
        let old = write(disk, name(Level::Old, 1), &state);
        let mut late = disk.clone();
        let mut young = write(disk, name(Level::Young, 1), &Model::new());
        let mut history = Vec::new();
        for round in 2..8 {
            let changes = changes(&state, round, dice);
            apply(&mut state, &changes);
            let planned = bytes(&changes) + young.summary().row_bytes;
            let inputs = vec![scan(&changes), Scan::of(&young)];
            young = merged(disk, name(Level::Young, round.into()), inputs, planned).segment;
            history.push(scan(&changes));
        }

        let (name, inputs) = (name(Level::Old, 8), vec![Scan::of(&young), Scan::of(&old)]);
        let folded = merged(disk, name, inputs, bytes(&state));
        assert_holds(disk, &folded.segment, &state);
        assert_eq!(folded.disputed, 0);

        let inputs = history.into_iter().rev().chain([Scan::of(&old)]).collect();
        merged(&mut late, name, inputs, bytes(&state));
        assert!(late.file(&name.file()) == disk.file(&name.file()));
    }
}

#[test]
fn an_accounts_writes_may_fill_many_pages_and_all_go_when_it_is_closed() {
    let (dice, disk) = (&mut dice(1), &mut MemoryDisk::default());
    let (mut state, busy) = (accounts(300, dice), account(dice));
    state.extend([aged(Key::of(busy), dice)]);
    let ids = (0..999).map(|_| Key::of_write(busy, TryId(dice.random())));
    state.extend(ids.map(|key| row(key, &[], Record::None)));
    let old = write(disk, name(Level::Old, 1), &state);
    assert_holds(disk, &old, &state);

    let closing = Model::from([row(Key::of(busy), &[CLOSED], Record::None)]);
    apply(&mut state, &closing);
    assert_eq!(state.len(), 301);
    let inputs = vec![scan(&closing), Scan::of(&old)];
    let new = merged(disk, name(Level::Old, 2), inputs, bytes(&state));
    assert_holds(disk, &new.segment, &state);
}

#[test]
fn a_row_that_cannot_follow_its_older_one_is_disputed_for_good_and_both_are_kept() {
    let (dice, disk) = (&mut dice(2), &mut MemoryDisk::default());
    let keys = Vec::from_iter((0..600).map(|_| Key::of(account(dice))));
    let rows = |keys: &[Key], head, record| {
        Model::from_iter(keys.iter().map(|key| row(*key, &[head], record)))
    };
    let record = Record::Some(&[1; 169]);
    let mut segment = write(disk, name(Level::Old, 1), &rows(&keys, 5, record));
    let (bad, good) = keys.split_at(300);
    // The second contradicts the first in its turn. The others follow it.
    for (index, head) in (2..).zip([4, 3, 9, CLOSED]) {
        let newer = rows(bad, head, Record::None);
        let inputs = vec![scan(&newer), Scan::of(&segment)];
        let new = merged(disk, name(Level::Old, index), inputs, 120_000);
        assert_eq!(new.disputed, 300);
        segment = new.segment;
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
fn a_lost_page_leaves_a_hole_that_serves_no_older_row_keeps_later_ones_and_does_not_grow() {
    let (dice, disk) = (&mut dice(3), &mut MemoryDisk::default());
    let mut state = accounts(2000, dice);
    let old = write(disk, name(Level::Old, 1), &state);
    let mistype = |state: &mut Model, round| {
        let mistyped = |key: &Key| row(*key, &[round; 40], Record::AsBefore);
        let changes = Model::from_iter(state.keys().step_by(2).map(mistyped));
        apply(state, &changes);
        changes
    };
    let young = write(disk, name(Level::Young, 2), &mistype(&mut state, 2));
    let sound = disk.clone();
    disk.file(&young.name().file())[4 * PAGE] ^= 1;

    let hole = Unreadable::Hole(young.name().cut);
    let refused = |disk: &MemoryDisk, segment: &Segment, state: &Model| {
        let is_refused = |key: &Key| match segment.get(disk, *key) {
            Ok(row) if row.as_ref() == state.get(key) => false,
            Err(why) if why == hole => true,
            _ => panic!("{key:?} is out of date, absent or damaged"),
        };
        Vec::from_iter(state.keys().copied().filter(is_refused))
    };
    let inputs = vec![Scan::of(&young), Scan::of(&old)];
    let mut segment = merged(disk, name(Level::Old, 3), inputs, bytes(&state)).segment;
    let lost = refused(disk, &segment, &state);
    assert!((50..200).contains(&lost.len()), "one page's range");
    for round in 4..8 {
        let inputs = vec![scan(&mistype(&mut state, round)), Scan::of(&segment)];
        let planned = bytes(&state) + 9000 * u64::from(round);
        segment = merged(disk, name(Level::Old, round.into()), inputs, planned).segment;
        assert_eq!(refused(disk, &segment, &state), lost);
    }
    assert_eq!(segment.scrub(disk), Err(hole));

    // With the page that it lacked, the hole's own rows make up all that was lost.
    let mut restored = Model::new();
    for input in [&old, &young] {
        let rows = lost
            .iter()
            .filter_map(|key| input.get(&sound, *key).unwrap());
        apply(&mut restored, &rows.map(|it| (it.row().key, it)).collect());
    }
    let mut spans = Scan::of(&segment);
    while let Some(span) = spans.next(disk) {
        let later = span.rows().filter(|_| span.lacks.is_some());
        apply(
            &mut restored,
            &later.map(|it| (it.key, it.into())).collect(),
        );
    }
    assert!(lost.iter().all(|key| restored.get(key) == state.get(key)));
}

#[test]
fn nothing_is_absent_from_a_merge_of_a_segment_that_is_missing() {
    let (dice, disk) = (&mut dice(4), &mut MemoryDisk::default());
    let (gone, new) = (name(Level::Young, 1), name(Level::Young, 2));
    let inputs = vec![scan(&accounts(50, dice)), Scan::missing(gone)];
    merged(disk, new, inputs, 10_000);
    let segment = Segment::open(disk, &epoch(), new).unwrap();
    assert_eq!(segment.summary().rows, 50);
    for _ in 0..100 {
        assert!(segment.get(disk, Key::of(account(dice))) == Err(Unreadable::Hole(gone.cut)));
    }
}
