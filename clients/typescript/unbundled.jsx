// Vite's development server copies a package into one file elsewhere, from which the worker's script is not found.
// It leaves alone a package whose entry has this extension. There is no JSX here.

export * from "./dist/src/index.js";
