import { defineConfig } from "eslint/config";
import ts from "typescript-eslint";

const off = (...rules) => Object.fromEntries(rules.map((rule) => [`@typescript-eslint/${rule}`, "off"]));

export default defineConfig(
  ts.configs.recommendedTypeChecked,
  {
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      "@typescript-eslint/no-floating-promises": [
        "error",
        // The runner awaits its own tests.
        { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: "test" }] },
      ],
      "@typescript-eslint/return-await": ["error", "error-handling-correctness-only"],
      "@typescript-eslint/no-unused-expressions": ["error", { allowTernary: true }],
      // The compiler checks the first. A signal's reason is passed on as it is.
      ...off("no-unused-vars", "prefer-promise-reject-errors"),
    },
  },
  {
    // Tests read untyped JSON, and their stand-ins for `async` functions have nothing to wait for.
    files: ["test/**/*.ts"],
    rules: off(
      "no-unsafe-argument",
      "no-unsafe-assignment",
      "no-unsafe-call",
      "no-unsafe-member-access",
      "no-unsafe-return",
      "require-await",
    ),
  },
);
