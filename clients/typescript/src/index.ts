export { Client, type Options, type SignIn } from "./client.js";
export { parseFleet, type Fleet } from "./fleet.js";
export type * from "./outcome.js";
export { isCommon } from "./password.js";
