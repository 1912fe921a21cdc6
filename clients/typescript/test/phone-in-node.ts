import { createInterface } from "node:readline";

const { obey } = await (process.argv[2] === "backup" ? import("./backup-phone.js") : import("./phone.js"));

for await (const line of createInterface(process.stdin)) console.log(await obey(line));
