use super::*;

/// Five boxes, of which the first few are ready.
fn five(ready: usize) -> Standing {
    fleet(5, ready)
}

/// Five sites, whose seats are numbered one site after another.
fn fleet(size: usize, ready: usize) -> Standing {
    let majority = size / 2 + 1;
    let boxes = (0..size)
        .map(|seat| BoxStanding {
            seat,
            site: Some((5 * seat / size) as u8),
            counts: true,
            serves: seat < ready,
            ready: seat < ready,
            has_vote: seat < ready,
            reaches: (0..size as Seat).collect(),
            ..BoxStanding::default()
        })
        .collect();
    Standing {
        format: None,
        accounts: None,
        parked: None,
        differences: Vec::new(),
        changing: None,
        rotation: None,
        majority,
        ready,
        serving: ready,
        serves: ready >= majority,
        spare: ready as isize - majority as isize,
        swapping: false,
        faltering: Vec::new(),
        slow: Vec::new(),
        closed: false,
        era: 1,
        boxes,
    }
}

#[test]
fn a_box_goes_only_if_the_others_are_a_majority_with_the_margin() {
    assert!(five(5).can_do_without(&[0], 1) && !five(5).can_do_without(&[0], 2));
    assert!(five(4).can_do_without(&[0], 0) && !five(4).can_do_without(&[0], 1));
    assert!(five(3).can_do_without(&[4], 0) && !five(3).can_do_without(&[0], 0));
    assert!(!five(2).can_do_without(&[4], 0));
}

#[test]
fn boxes_go_together_only_while_the_rest_have_the_margin() {
    let first = |count: usize| Vec::from_iter(0..count);
    assert!(fleet(45, 45).can_do_without(&first(11), 11));
    assert!(!fleet(45, 45).can_do_without(&first(12), 11));
    assert!(!fleet(45, 44).can_do_without(&first(11), 11));
}

#[test]
fn a_box_that_has_not_read_its_disk_counts_for_the_margin_and_never_as_a_copy() {
    let mut standing = five(5);
    standing.boxes[0].ready = false;
    assert!(standing.can_do_without(&[2], 1));
    standing.boxes[1].ready = false;
    assert!(!standing.can_do_without(&[2], 0) && standing.can_do_without(&[1], 1));
}

#[test]
fn forty_five_boxes_take_three_readings_of_a_disk() {
    let (mut standing, mut readings) = (fleet(45, 45), 1);
    for seat in standing.seats_across_sites() {
        if !standing.can_do_without(&[seat], 11) {
            (standing, readings) = (fleet(45, 45), readings + 1);
        }
        standing.boxes[seat].ready = false;
    }
    assert_eq!(readings, 3);
}

#[test]
fn a_wave_takes_its_boxes_from_every_site() {
    let order = fleet(15, 15).seats_across_sites();
    assert_eq!(order[..7], [0, 3, 6, 9, 12, 1, 4]);
}

#[test]
fn only_a_box_that_gets_further_with_its_disk_renews_the_patience() {
    assert!(has_shrunk(&[Some(0), Some(9)], &[Some(0), Some(8)]));
    assert!(!has_shrunk(
        &[Some(9), Some(9), None],
        &[None, Some(9), Some(5)]
    ));
}

#[test]
fn the_one_box_that_connects_the_others_stays() {
    let mut standing = five(4);
    for (seat, reaches) in [(0, &[1][..]), (2, &[1, 3]), (3, &[1, 2])] {
        standing.boxes[seat].reaches = reaches.iter().copied().collect();
    }
    assert!(standing.can_do_without(&[0], 0) && !standing.can_do_without(&[1], 0));
}

#[test]
fn a_box_that_shows_no_vote_needs_no_margin() {
    let mut standing = five(3);
    assert!(standing.can_do_without(&[4], 1));
    standing.boxes[4].has_vote = true;
    assert!(!standing.can_do_without(&[4], 1));
}

#[test]
fn only_a_majority_that_answers_without_enough_votes_is_told_of_reopening() {
    let advice = |answering| {
        let mut standing = five(2);
        standing.boxes[..answering]
            .iter_mut()
            .for_each(|it| it.incarnation = Some(String::new()));
        standing.to_string()
    };
    assert!(advice(4).contains("reopen") && !advice(2).contains("reopen"));
}

#[test]
fn nothing_is_restarted_where_another_box_answers() {
    let mut standing = five(4);
    standing.boxes[4].misplaced = true;
    assert!(!standing.can_do_without(&[4], 0));
}

#[test]
fn a_box_that_an_order_is_about_to_take_away_is_not_counted_on() {
    let allows = |ready, to_remove: &[Seat], to_replace: &[Seat]| {
        let changing = Some(crate::ceremony::Progress {
            to_add: Vec::new(),
            to_remove: to_remove.into(),
            to_replace: to_replace.into(),
            catching_up: Vec::new(),
            next: None,
        });
        Standing {
            changing,
            ..five(ready)
        }
        .can_do_without(&[0], 0)
    };
    assert!(allows(5, &[], &[1, 2]) && allows(4, &[], &[4]) && !allows(4, &[], &[1]));
    assert!(allows(5, &[1, 2], &[]) && !allows(4, &[1, 2], &[]));
}

#[test]
fn no_box_goes_while_seats_are_changing() {
    assert!(
        !Standing {
            swapping: true,
            ..five(5)
        }
        .can_do_without(&[0], 0)
    );
}
