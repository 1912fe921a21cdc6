//! The request parser, which faces the whole internet.

use hushvault_box::http::{BadRequest, HttpRequest, parse};

const REQUEST: &[u8] =
    b"POST /v1/begin HTTP/1.1\r\nAUTHORIZATION: bearer a.b.c\r\nContent-Length: 2\r\n\r\n{}";

fn with_headers(headers: &str) -> Result<Option<bool>, BadRequest> {
    let request = format!("POST / HTTP/1.1\r\n{headers}\r\n\r\n");
    parse(request.as_bytes(), 200).map(|request| request.map(|request| request.last))
}

#[test]
fn a_request_ends_where_its_length_says() {
    let expected = HttpRequest {
        method: "POST",
        path: "/v1/begin",
        body: b"{}",
        last: false,
        len: REQUEST.len(),
    };
    assert_eq!(parse(&[REQUEST, REQUEST].concat(), 200), Ok(Some(expected)));
}

#[test]
fn every_proper_prefix_asks_for_more() {
    (0..REQUEST.len()).for_each(|len| assert_eq!(parse(&REQUEST[..len], 200), Ok(None)));
}

#[test]
fn the_limit_counts_head_and_body_together() {
    assert!(matches!(parse(REQUEST, REQUEST.len()), Ok(Some(_))));
    (0..REQUEST.len())
        .for_each(|limit| assert_eq!(parse(REQUEST, limit), Err(BadRequest::TooLarge(limit))));
}

#[test]
fn too_large_a_body_is_refused_before_it_is_sent() {
    assert_eq!(
        with_headers(&format!("content-length: {}", usize::MAX)),
        Err(BadRequest::TooLarge(200))
    );
}

#[test]
fn a_length_that_two_parsers_could_read_differently_is_refused() {
    for length in [
        "",
        "+1",
        "-1",
        "0x1",
        "1, 1",
        "99999999999999999999999",
        "0\r\ncontent-length: 0",
    ] {
        assert_eq!(
            with_headers(&format!("content-length: {length}")),
            Err(BadRequest::Length),
            "{length}"
        );
    }
    assert_eq!(
        with_headers("transfer-encoding: chunked"),
        Err(BadRequest::Length)
    );
}

#[test]
fn a_client_can_ask_to_close() {
    assert_eq!(with_headers("Connection: Close"), Ok(Some(true)));
    assert!(parse(b"GET / HTTP/1.0\r\n\r\n", 200).unwrap().unwrap().last);
}

#[test]
fn no_changed_byte_leaves_a_full_buffer_undecided() {
    for (at, byte) in (0..REQUEST.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
        let mut changed = REQUEST.to_vec();
        changed[at] = byte;
        assert_ne!(parse(&changed, changed.len()), Ok(None));
    }
}
