// A network that loses one verdict after the fleet has reached it.

import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import type { Fleet } from "../src/index.js";

/** A box speaks three times on a connection: its handshake, its share and its verdict. */
const VERDICT_TURN = 3;

/** Passes each connection to the next box. After the loss it either `recovers` or `stays down`. */
export async function lossyRelay(fleet: Fleet, afterwards: "recovers" | "stays down") {
  const boxes = fleet.sites.flat();
  const phones: Socket[] = [];
  let lost = false;

  const server = createServer((phone) => {
    if (lost && afterwards === "stays down") return phone.destroy();
    const box = connect(boxes[phones.push(phone) % boxes.length]!);
    let turn = 0;
    let phoneSpoke = false;
    phone.on("data", (bytes) => {
      phoneSpoke = true;
      box.write(bytes);
    });
    box.on("data", (bytes) => {
      if (phoneSpoke) turn += 1;
      phoneSpoke = false;
      if (lost || turn < VERDICT_TURN) return phone.write(bytes);
      lost = true;
      for (const each of phones) each.destroy();
    });
    phone.on("error", () => {}).on("close", () => box.destroy());
    box.on("error", () => {}).on("close", () => phone.destroy());
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");

  const { port } = server.address() as AddressInfo;
  return { fleet: { ...fleet, sites: [[{ host: "127.0.0.1", port }]] }, lostAVerdict: () => lost };
}
