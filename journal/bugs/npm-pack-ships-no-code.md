# The npm package had no code, and no worker under Vite's development server

**How it showed.** In a fresh checkout `npm pack` packed neither code nor licence. Once that was built and installed, every call with a password was `refused` for `no_worker` under Vite 7's development server. An independent review found both.

**Cause.** No test used the package as an app gets it. Nothing built it before packing. Vite copies a dependency into one file under `.vite/deps`, and then looks for the worker's script beside that.

**Fix.** `prepack` builds, and copies the licence. Under the export condition `development` the entry is `unbundled.jsx`, an extension that Vite leaves where it is.
A worker from a `blob:` URL would need a looser content security policy in every app, and `optimizeDeps.exclude` a setting in every project.

**Test.** `clients/typescript/test/package.ts` packs a fresh copy, installs it, and stretches in Node, and in Chromium under Vite's server and its build.
