import { runArgon2 } from "./argon2.js";

// A rejected promise would not reach the page, but an error that is reported does.
onmessage = ({ data }) => runArgon2(data).then((stretched) => postMessage(stretched), reportError);
