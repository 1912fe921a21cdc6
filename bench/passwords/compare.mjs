// cargo build --release; npm install @zxcvbn-ts/core@4.3.0 @zxcvbn-ts/language-common@4.2.0 zxcvbn@4.4.2; node compare.mjs
import fs from "fs";
import { execFileSync } from "child_process";
import { ZxcvbnFactory } from "@zxcvbn-ts/core";
import * as common from "@zxcvbn-ts/language-common";
import old from "zxcvbn";
import lists from "zxcvbn/lib/frequency_lists.js";
let s = 1;
const r = (n) => (s = (s * 48271) % 2147483647) % n,
  pick = (a) => a[r(a.length)],
  dig = (n) => Array.from({ length: n }, () => r(10)).join("");
const top = fs.readFileSync("../../crates/client/src/common-passwords.txt", "utf8").trim().split("\n");
const words = common.dictionary["diceware-common"];
const cap = (w) => w[0].toUpperCase() + w.slice(1);
const rnd = (al, n) => Array.from({ length: n }, () => pick(al)).join("");
const az = "abcdefghijklmnopqrstuvwxyz";
export const gens = {
  "common+1": () => pick(top) + dig(1),
  "common+2": () => pick(top) + dig(2),
  "Common+1+!": () => cap(pick(top)) + dig(1) + "!",
  "Common+year": () => cap(pick(top)) + (1960 + r(67)),
  "1+common": () => dig(1) + pick(top),
  "leet+1": () => pick(top).replace(/o/g, "0").replace(/a/g, "@").replace(/e/g, "3") + dig(1),
  "w-w-2": () => `${pick(words)}-${pick(words)}-${dig(2)}`,
  ww1: () => pick(words) + pick(words) + dig(1),
  www: () => [0, 0, 0].map((_) => pick(words)).join(" "),
  "w+4": () => pick(words) + dig(4),
  "w-6": () => pick(words) + "-" + dig(6),
  "8 digits": () => dig(8),
  "6 letters": () => rnd(az, 6),
  "8 alnum": () => rnd(az + "0123456789", 8),
  "pw-n": () => "pw-" + r(100000),
};
const ts = new ZxcvbnFactory({ dictionary: lists, graphs: common.adjacencyGraphs });
const N = 2000,
  all = {};
let tt = 0,
  n = 0,
  rt = [];
for (const [k, g] of Object.entries(gens)) {
  const ps = (all[k] = Array.from({ length: N }, g));
  const rs = execFileSync("target/release/z", { input: ps.join("\n") + "\n" })
    .toString()
    .trim()
    .split("\n")
    .map((l) => l.split(" ").map(Number));
  rt.push(...rs.map((x) => x[1]));
  const out = [k];
  let t0 = performance.now();
  const tg = ps.map((p) => ts.check(p).guesses);
  tt += performance.now() - t0;
  n += N;
  const og = ps.map((p) => old(p).guesses);
  for (const T of [1e6]) {
    out.push(
      "refused%",
      ((rs.filter((x) => x[0] < T).length / N) * 100).toFixed(1),
      "diff-ts",
      ps.filter((p, i) => rs[i][0] < T != tg[i] < T).length,
      "diff-old",
      ps.filter((p, i) => rs[i][0] < T != og[i] < T).length,
      ps
        .filter((p, i) => rs[i][0] < T != tg[i] < T)
        .slice(0, 3)
        .join(","),
    );
  }
  console.log(out.join("\t"));
}
rt.sort((a, b) => a - b);
console.log("ts ms", tt / n, "rust us median", rt[rt.length >> 1], "max", rt.at(-1));
fs.writeFileSync("sample.json", JSON.stringify(all));
