# Outputs replaced signed papers

**How it showed.** An independent review found that `order propose` and `make charter` wrote over a signed order, and over the founding charter. `fleet-file --out` and `statement fetch` wrote over each other's files and over another fleet's, since all that a box signs has one outer shape.

**Fix.** A charter and an order never replace each other. A statement or a signed fleet file replaces only its own kind, of the same fleet. A signed order or charter is set aside as `FILE.ID`. To refuse that too would stop the runbook, which writes every order to `order.json`.

**Test.** `no_output_loses_a_signed_paper`.
