import { createInterface } from "node:readline";
import { obey } from "./phone.js";

for await (const line of createInterface(process.stdin)) console.log(await obey(line));
