// Makes OpenSSL read `gateway_roots` as the Rust client does. There a root is a trust anchor of RFC 5280: a name, a
// key and any limits on names. Its issuer, its dates and its other extensions count for nothing.

import { X509Certificate } from "node:crypto";

const [SEQUENCE, VERSION, EXTENSIONS] = [0x30, 0xa0, 0xa3];
const VERSION_3 = Buffer.from("a003020102", "hex");
const IS_A_CA = Buffer.from("300c0603551d13040530030101ff", "hex");
const NAME_CONSTRAINTS = Buffer.from("0603551d1e", "hex");
const ALWAYS = Buffer.from("\x30\x20\x17\x0d500101000000Z\x18\x0f99991231235959Z");

/** Gives certificates for `ca`, with `allowPartialTrustChain`. It throws unless it can read every one. */
export function trustAnchors(pem: string): string[] {
  try {
    const blocks = pem.split("-----BEGIN CERTIFICATE-----").slice(1);
    if (blocks.length === 0) throw new Error("there is none");
    const bodies = blocks.map((block) => Buffer.from(block.split("-----")[0]!, "base64"));
    return bodies.map((body) => anchorOf(new X509Certificate(body)).toString());
  } catch (cause) {
    throw new Error("the fleet file's gateway_roots are not PEM certificates; get the file again", { cause });
  }
}

/** OpenSSL takes only certificates, but does not check the signature of one that it is told to trust. */
function anchorOf(root: X509Certificate): X509Certificate {
  // A gateway's self-signed certificate is matched byte for byte.
  if (root.subjectAltName && !root.ca && root.verify(root.publicKey)) return root;
  const [signed, ...signature] = partsOf(root.raw);
  const fields = partsOf(signed!).filter(([tag]) => tag !== VERSION);
  const [serialToIssuer, nameAndKey] = [fields.slice(0, 3), fields.slice(4, 6)];
  const limits = fields
    .filter(([tag]) => tag === EXTENSIONS)
    .flatMap(partsOf)
    .flatMap(partsOf)
    .filter((extension) => partsOf(extension)[0]!.equals(NAME_CONSTRAINTS));
  const extensions = wrap(EXTENSIONS, wrap(SEQUENCE, IS_A_CA, ...limits));
  const bare = wrap(SEQUENCE, VERSION_3, ...serialToIssuer, ALWAYS, ...nameAndKey, extensions);
  return new X509Certificate(wrap(SEQUENCE, bare, ...signature));
}

/** The values inside one value of DER, which OpenSSL has parsed already. */
function partsOf(value: Buffer): Buffer[] {
  const headOf = (at: number) => (value[at + 1]! < 0x80 ? 2 : 2 + value[at + 1]! - 0x80);
  const parts: Buffer[] = [];
  for (let at = headOf(0); at < value.length; at += parts.at(-1)!.length) {
    const length = headOf(at) === 2 ? value[at + 1]! : value.readUIntBE(at + 2, headOf(at) - 2);
    parts.push(value.subarray(at, at + headOf(at) + length));
  }
  return parts;
}

function wrap(tag: number, ...parts: Buffer[]): Buffer {
  const { length } = Buffer.concat(parts);
  const head = length < 0x80 ? [length] : length < 0x100 ? [0x81, length] : [0x82, length >> 8, length];
  return Buffer.concat([Buffer.from([tag, ...head]), ...parts]);
}
