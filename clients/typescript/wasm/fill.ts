// The inner loop of Argon2id (RFC 9106, sections 3.4 to 3.6), in AssemblyScript. `npm run build` compiles it.
//
// It owns no memory: src/platform/argon2.ts says where the blocks are, and wipes them.

const BLOCK: u32 = 1024;
const SLICES: u32 = 4;
const ADDRESSES_IN_A_BLOCK: u32 = 128;
const ARGON2ID: u64 = 2;

/** a + b + 2 * trunc(a) * trunc(b), in both halves. */
@inline function multiplyAdd(a: v128, b: v128): v128 {
  const product = i64x2.extmul_low_i32x4_u(v128.shuffle<u32>(a, a, 0, 2, 0, 2), v128.shuffle<u32>(b, b, 0, 2, 0, 2));
  return i64x2.add(i64x2.add(a, b), i64x2.add(product, product));
}

@inline function rotate32(x: v128): v128 {
  return v128.shuffle<u32>(x, x, 1, 0, 3, 2);
}

@inline function rotate24(x: v128): v128 {
  return v128.or(i64x2.shr_u(x, 24), i64x2.shl(x, 40));
}

@inline function rotate16(x: v128): v128 {
  return v128.shuffle<u16>(x, x, 1, 2, 3, 0, 5, 6, 7, 4);
}

@inline function rotate63(x: v128): v128 {
  return v128.or(i64x2.shr_u(x, 63), i64x2.add(x, x));
}

/** The second word of `x`, and then the first of `y`. */
@inline function straddle(x: v128, y: v128): v128 {
  return v128.shuffle<u64>(x, y, 1, 2);
}

/** The permutation P, on eight pairs of words that lie `step` bytes apart. Each line is two of its GBs at once. */
@inline function permute(at: usize, step: usize): void {
  let a0 = v128.load(at);
  let a1 = v128.load(at + step);
  let b0 = v128.load(at + 2 * step);
  let b1 = v128.load(at + 3 * step);
  let c0 = v128.load(at + 4 * step);
  let c1 = v128.load(at + 5 * step);
  let d0 = v128.load(at + 6 * step);
  let d1 = v128.load(at + 7 * step);

  // The first turn mixes the columns of the 4 by 4 words, and the second mixes the diagonals.
  for (let turn = 0; turn < 2; turn++) {
    a0 = multiplyAdd(a0, b0);
    a1 = multiplyAdd(a1, b1);
    d0 = rotate32(v128.xor(d0, a0));
    d1 = rotate32(v128.xor(d1, a1));
    c0 = multiplyAdd(c0, d0);
    c1 = multiplyAdd(c1, d1);
    b0 = rotate24(v128.xor(b0, c0));
    b1 = rotate24(v128.xor(b1, c1));
    a0 = multiplyAdd(a0, b0);
    a1 = multiplyAdd(a1, b1);
    d0 = rotate16(v128.xor(d0, a0));
    d1 = rotate16(v128.xor(d1, a1));
    c0 = multiplyAdd(c0, d0);
    c1 = multiplyAdd(c1, d1);
    b0 = rotate63(v128.xor(b0, c0));
    b1 = rotate63(v128.xor(b1, c1));

    // Turn rows b, c and d left by one, two and three words, and after the diagonals turn them back.
    const b = straddle(b0, b1);
    const otherB = straddle(b1, b0);
    const c = c0;
    const d = straddle(d0, d1);
    const otherD = straddle(d1, d0);
    c0 = c1;
    c1 = c;
    if (turn == 0) {
      b0 = b;
      b1 = otherB;
      d0 = otherD;
      d1 = d;
    } else {
      b0 = otherB;
      b1 = b;
      d0 = d;
      d1 = otherD;
    }
  }

  v128.store(at, a0);
  v128.store(at + step, a1);
  v128.store(at + 2 * step, b0);
  v128.store(at + 3 * step, b1);
  v128.store(at + 4 * step, c0);
  v128.store(at + 5 * step, c1);
  v128.store(at + 6 * step, d0);
  v128.store(at + 7 * step, d1);
}

/** The compression function: `to` becomes G(x, y) XOR `old`. It uses one block at `scratch`. */
function compress(to: usize, x: usize, y: usize, old: usize, scratch: usize): void {
  for (let at: usize = 0; at < BLOCK; at += 16) {
    const r = v128.xor(v128.load(x + at), v128.load(y + at));
    v128.store(scratch + at, r);
    v128.store(to + at, v128.xor(r, v128.load(old + at)));
  }
  for (let row: usize = 0; row < 8; row++) permute(scratch + 128 * row, 16);
  for (let column: usize = 0; column < 8; column++) permute(scratch + 16 * column, 128);
  for (let at: usize = 0; at < BLOCK; at += 16) {
    v128.store(to + at, v128.xor(v128.load(to + at), v128.load(scratch + at)));
  }
}

/** Fills one lane's share of one slice. `scratch` is four blocks that no other thread uses. */
export function fillSegment(
  blocks: usize,
  scratch: usize,
  lanes: u32,
  laneLength: u32,
  passes: u32,
  pass: u32,
  slice: u32,
  lane: u32,
): void {
  const segmentLength = laneLength / SLICES;
  const isFirstSlice = pass == 0 && slice == 0;
  // At first the addresses must not depend on the password, since a neighbour can see them in the cache.
  const isIndependent = pass == 0 && slice < 2;

  const zero = scratch + BLOCK;
  const input = scratch + 2 * BLOCK;
  const addresses = scratch + 3 * BLOCK;
  memory.fill(zero, 0, 2 * BLOCK);
  store<u64>(input, pass, 0);
  store<u64>(input, lane, 8);
  store<u64>(input, slice, 16);
  store<u64>(input, lanes * laneLength, 24);
  store<u64>(input, passes, 32);
  store<u64>(input, ARGON2ID, 40);

  const first: u32 = isFirstSlice ? 2 : 0;
  for (let index = first; index < segmentLength; index++) {
    const column = slice * segmentLength + index;
    const current = blocks + (lane * laneLength + column) * BLOCK;
    const previous = column == 0 ? current + (laneLength - 1) * BLOCK : current - BLOCK;

    if (isIndependent && (index == first || index % ADDRESSES_IN_A_BLOCK == 0)) {
      store<u64>(input, index / ADDRESSES_IN_A_BLOCK + 1, 48);
      compress(addresses, zero, input, zero, scratch);
      compress(addresses, zero, addresses, zero, scratch);
    }
    const random = load<u64>(isIndependent ? addresses + 8 * (index % ADDRESSES_IN_A_BLOCK) : previous);
    const j1 = random & 0xffffffff;
    const j2 = u32(random >> 32);

    // Section 3.4.2. Another lane offers only its finished slices, which is why the lanes can be filled at once.
    const otherLane = isFirstSlice ? lane : j2 % lanes;
    const finished = (pass == 0 ? slice : SLICES - 1) * segmentLength;
    const offered = otherLane == lane ? finished + index - 1 : finished - u32(index == 0);
    const oldest = pass == 0 ? 0 : (slice + 1) * segmentLength;
    const back = u32((u64(offered) * ((j1 * j1) >> 32)) >> 32);
    const other = blocks + (otherLane * laneLength + ((oldest + offered - 1 - back) % laneLength)) * BLOCK;

    compress(current, previous, other, pass == 0 ? zero : current, scratch);
  }
}
