// Compiles fill.ts into src/platform/fill-wasm.ts, so that an app has no file of WebAssembly to serve.

import { writeFileSync } from "node:fs";
import asc from "assemblyscript/asc";

async function compile(...flags) {
  let binary;
  const always = ["-O3", "--runtime", "stub", "--enable", "simd", "--importMemory", "--noExportMemory"];
  const { error } = await asc.main(["wasm/fill.ts", "--outFile", "fill.wasm", ...always, ...flags], {
    stderr: process.stderr,
    writeFile: (_, contents) => void (binary = contents),
  });
  if (error) throw error;
  return `Uint8Array.from(atob("${Buffer.from(binary).toString("base64")}"), (byte) => byte.charCodeAt(0))`;
}

// A module must say whether its memory is shared, so there are two.
const shared = await compile("--enable", "threads", "--sharedMemory", "--maximumMemory", "65536");
writeFileSync(
  "src/platform/fill-wasm.ts",
  `export const SHARED = ${shared};\nexport const UNSHARED = ${await compile()};\n`,
);
