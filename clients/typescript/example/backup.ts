// The app's own business: a backup under a 32-byte key. The vault sees neither.

const NONCE = 12;

const aes = (key: Uint8Array) =>
  crypto.subtle.importKey("raw", key.slice(), "AES-GCM", false, ["encrypt", "decrypt"]);

export async function encrypt(key: Uint8Array, chats: string[]): Promise<Uint8Array<ArrayBuffer>> {
  const iv = crypto.getRandomValues(new Uint8Array(NONCE));
  const text = new TextEncoder().encode(JSON.stringify(chats));
  return Uint8Array.of(
    ...iv,
    ...new Uint8Array(await crypto.subtle.encrypt({ name: "AES-GCM", iv }, await aes(key), text)),
  );
}

export async function decrypt(key: Uint8Array, backup: Uint8Array<ArrayBuffer>): Promise<string[]> {
  const cipher = { name: "AES-GCM", iv: backup.subarray(0, NONCE) };
  return JSON.parse(
    new TextDecoder().decode(await crypto.subtle.decrypt(cipher, await aes(key), backup.subarray(NONCE))),
  ) as string[];
}
