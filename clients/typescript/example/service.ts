// The page plays part of the account service, which a real app's servers must. docs/account-service.md describes it.

import type { Client, Grant, Need } from "hushvault-client";

/** `hushvault up --page` gives credentials for any name, with every scope. */
async function credentialsFor(account: string): Promise<string> {
  const response = await fetch("credentials", { method: "POST", body: account });
  if (!response.ok) throw new Error(response.statusText);
  return response.text();
}

export async function grant(client: Client, name: string, { startOver }: Need): Promise<Grant> {
  const account = (number: number) => (number ? `${name}\x1f${number}` : name);
  let generation = Number(localStorage.getItem(`${name} generation`));
  if (startOver === generation) {
    const { result } = await client
      .account(account(generation), await credentialsFor(account(generation)))
      .delete();
    if (result !== "locked") throw new Error(`the deletion was ${result}`);
    localStorage.setItem(`${name} generation`, `${++generation}`);
  }
  const all = await Promise.all(
    Array.from({ length: generation + 1 }, (_, at) => credentialsFor(account(at))),
  );
  return { credentials: all.pop()!, generation, earlier: all };
}
