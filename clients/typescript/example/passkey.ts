// Gets the secret for `wrapForPasskey` and `restoreWithPasskey` from WebAuthn's PRF extension.

/** Any fixed text will do. Another would give another secret. */
const prf = { eval: { first: new TextEncoder().encode("the key of the chat backup") } };

/** No server checks these signatures, so the challenge is the page's own. */
const challenge = () => crypto.getRandomValues(new Uint8Array(32));

/** Gives false if the authenticator has no PRF. */
export async function createPasskey(name: string): Promise<boolean> {
  const passkey = (await navigator.credentials.create({
    publicKey: {
      challenge: challenge(),
      rp: { name: "Chats" },
      // A passkey with an earlier one's id would replace it, and its secret too.
      user: { id: challenge(), name, displayName: name },
      pubKeyCredParams: [-7, -257].map((alg) => ({ type: "public-key", alg })),
      authenticatorSelection: { residentKey: "required", userVerification: "required" },
      extensions: { prf },
    },
  })) as PublicKeyCredential;
  return passkey.getClientExtensionResults().prf?.enabled ?? false;
}

/** Always verify the user: some authenticators give another secret if they have not. */
export async function passkeySecret(): Promise<BufferSource> {
  const passkey = (await navigator.credentials.get({
    publicKey: { challenge: challenge(), userVerification: "required", extensions: { prf } },
  })) as PublicKeyCredential;
  return passkey.getClientExtensionResults().prf?.results?.first ?? new Uint8Array();
}
