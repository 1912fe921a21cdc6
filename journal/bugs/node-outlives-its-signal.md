# A gateway can keep a post in Node alive, and busy, after it was given up

**How it showed.** Node's transport got 36 hostile responses: endless heads, hints, chunk extensions and trailers, compression bombs, trickles, resets, HTTP/2 frames, and junk on an idle connection. None crashed it, or grew its memory without bound. But:

- After an endless chunk extension or an endless empty gzip stream, a post ignored its signal and never ended. `refresh` has no other bound.
- Empty lines on an idle connection took most of a core for as long as they came. Endless hints or a status line were read until the deadline.
- A few hundred bytes, compressed three times, took a second to decompress.

**Cause.** Once the head has come and the garbage has been collected, undici's `fetch` no longer hears its signal. It also decompresses whatever a gateway says is compressed, and its parser skips some junk without counting it.

**Fix.** The transport uses undici's plain `request`, which does neither. A connection is closed once it has brought 128 KiB since the last request.
Node offers only HTTP/1.1, so HTTP/2's pings and settings are junk to it, and close the connection.

**Cost.** None is known; it was not measured. Floods of TLS records that carry no data were not tried. A browser's transport is the browser's own.

**Test.** `clients/typescript/test/node.test.ts`, from "a post that is given up ends though the garbage has been collected" on.

**Review.** An independent review found that `request`, unlike `fetch`, ignores its signal until it has a connection. A gateway that never answered the handshake held `refresh` for 10 s in place of 5.
The post now ends at once ("a post that is given up ends at once, though its handshake is never answered"). 840 further responses, of many statuses, framings, sizes and endings, raised no uncaught error and outlived no signal.
