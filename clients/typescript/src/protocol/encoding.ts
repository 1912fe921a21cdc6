// Section 4 of docs/protocol.md: the few kinds of value that messages are made of.

import { join } from "./primitives.js";

export function varint(value: number): Uint8Array {
  return value < 128 ? join(value) : join((value % 128) + 128, varint(Math.floor(value / 128)));
}

export const text = (value: string): Uint8Array => join(varint(join(value).length), value);

/** Each method throws if the bytes are not what it reads. */
export class Reader {
  #rest: Uint8Array;

  constructor(bytes: Uint8Array) {
    this.#rest = bytes;
  }

  bytes(length: number): Uint8Array {
    if (length > this.#rest.length) throw new RangeError("the message is cut short");
    const taken = this.#rest.slice(0, length);
    this.#rest = this.#rest.subarray(length);
    return taken;
  }

  byte(): number {
    return this.bytes(1)[0]!;
  }

  varint(): number {
    for (let value = 0, weight = 1; weight < 2 ** 32; weight *= 128) {
      const byte = this.byte();
      value += (byte % 128) * weight;
      if (byte < 128) return value;
    }
    throw new RangeError("the number is too long");
  }

  oneOf<T>(variants: readonly T[]): T {
    const variant = variants[this.varint()];
    if (variant === undefined) throw new RangeError("the variant is not one of this version");
    return variant;
  }

  get rest(): Uint8Array {
    return this.#rest;
  }
}
