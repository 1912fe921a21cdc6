// What the page shows. Nothing here is needed to use the vault.

import type { On, Setback } from "hushvault-client";

type Tone = "good" | "bad" | "";

const byId = (id: string) => document.getElementById(id)!;
const make = (tag: string, textContent: string, className = "") =>
  Object.assign(document.createElement(tag), { textContent, className });

export const sentence = (reason: string) => `${reason.charAt(0).toUpperCase()}${reason.slice(1)}.`;
export const showName = (name: string) => (byId("name").textContent = name);
export const notify = (textContent: string, className: Tone = "") =>
  Object.assign(byId("notice"), { textContent, className });

function showTriesLeft(left: number): void {
  byId("left").textContent = `${left}`;
  byId("pips").replaceChildren(
    ...Array.from({ length: 10 }, (_, at) => make("i", "", at < left ? "" : "spent")),
  );
}

function log(words: string, tone: Tone, ms?: number): void {
  const line = make("li", words, tone);
  if (ms !== undefined) line.append(make("small", `${Math.round(ms)} ms`));
  byId("log").append(line);
}

let step = 0;

/** Shows one screen of the phone, and gives the value of the button that is pressed. */
export function show(screen: string): Promise<string> {
  byId("steps")
    .querySelectorAll("li")
    .forEach((item, at) => {
      item.className = at <= step ? "reached" : "";
      item.ariaCurrent = at === step ? "step" : null;
    });
  for (const form of document.forms) form.hidden = form.id !== screen;
  const form = byId(screen) as HTMLFormElement;
  const buttons = form.querySelectorAll("button");
  for (const button of buttons) button.disabled = false;
  form.querySelector("input")?.select();
  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      for (const button of buttons) button.disabled = true;
      resolve((event.submitter as HTMLButtonElement).value);
    };
  });
}

/** `changed` hears the text after each key, and may object to it. Gives nothing if the person leaves. */
export async function askText(
  screen: string,
  changed: (text: string) => string | undefined,
): Promise<string | undefined> {
  const input = byId(screen).querySelector("input")!;
  input.oninput = () => {
    const reason = changed(input.value);
    notify(input.value && reason ? sentence(reason) : "");
  };
  return (await show(screen)) === "leave" ? undefined : input.value;
}

export async function showChats(chats: string[]): Promise<string> {
  step = Math.max(step, 1);
  for (const form of document.forms) form.reset();
  byId("messages").replaceChildren(...chats.map((chat) => make("li", chat)));
  const choice = await show("chats");
  if (choice !== "lost") return choice;
  step = 2;
  byId("messages").replaceChildren();
  byId("device").textContent = "Your new phone";
  notify("");
  log("The phone is lost, and the key with it.", "");
  return "lost";
}

export const typedCode = () => byId("forgot").querySelector("input")!.value;

/** When each request since the tap was made. */
let requests: number[] = [];

export function timedFetch(url: string, request: RequestInit): Promise<Response> {
  requests.push(performance.now());
  return fetch(url, request);
}

export async function logPreparation(prepare: () => Promise<void>): Promise<void> {
  const start = performance.now();
  await prepare();
  log("Prepared in the background, with no password.", "", performance.now() - start);
}

export async function timed<T extends On | Setback>(
  call: () => Promise<T>,
  wordsFor: (outcome: T) => string,
): Promise<T> {
  const start = performance.now();
  requests = [];
  notify("Asking the vault…");
  const outcome = await call();
  const [end, tone] = [performance.now(), outcome.result === "done" ? "good" : "bad"] as const;
  notify(wordsFor(outcome), tone);
  log(wordsFor(outcome), tone, end - start);
  if (outcome.guessesLeft !== undefined) showTriesLeft(outcome.guessesLeft);
  byId("wait").textContent = `${Math.round(end - start)}`;
  const [sentAt = end] = requests;
  byId("parts").textContent =
    requests.length === 1
      ? `${Math.round(sentAt - start)} on the phone, ${Math.round(end - sentAt)} for one round trip`
      : `for ${requests.length} requests`;
  return outcome;
}
