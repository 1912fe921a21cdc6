# One Prometheus watches all the boxes and gateways of one fleet. Run a copy in two sites.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - ../monitoring/alerts.yml

scrape_configs:
  - job_name: hushvault
    static_configs:
      - labels: {site: "0"}
        targets: ["a1.vault.example:7002", "a2.vault.example:7002", "a3.vault.example:7002",
                  "a4.vault.example:7002", "a5.vault.example:7002", "a6.vault.example:7002",
                  "a7.vault.example:7002", "a8.vault.example:7002", "a9.vault.example:7002"]
      - labels: {site: "1"}
        targets: ["b1.vault.example:7002", "b2.vault.example:7002", "b3.vault.example:7002",
                  "b4.vault.example:7002", "b5.vault.example:7002", "b6.vault.example:7002",
                  "b7.vault.example:7002", "b8.vault.example:7002", "b9.vault.example:7002"]
      - labels: {site: "2"}
        targets: ["c1.vault.example:7002", "c2.vault.example:7002", "c3.vault.example:7002",
                  "c4.vault.example:7002", "c5.vault.example:7002", "c6.vault.example:7002",
                  "c7.vault.example:7002", "c8.vault.example:7002", "c9.vault.example:7002"]
      - labels: {site: "3"}
        targets: ["d1.vault.example:7002", "d2.vault.example:7002", "d3.vault.example:7002",
                  "d4.vault.example:7002", "d5.vault.example:7002", "d6.vault.example:7002",
                  "d7.vault.example:7002", "d8.vault.example:7002", "d9.vault.example:7002"]
      - labels: {site: "4"}
        targets: ["e1.vault.example:7002", "e2.vault.example:7002", "e3.vault.example:7002",
                  "e4.vault.example:7002", "e5.vault.example:7002", "e6.vault.example:7002",
                  "e7.vault.example:7002", "e8.vault.example:7002", "e9.vault.example:7002"]
  - job_name: hushvault-gateway
    static_configs:
      - labels: {site: "0"}
        targets: ["a-gw1.vault.example:7002", "a-gw2.vault.example:7002"]
      - labels: {site: "1"}
        targets: ["b-gw1.vault.example:7002", "b-gw2.vault.example:7002"]
      - labels: {site: "2"}
        targets: ["c-gw1.vault.example:7002", "c-gw2.vault.example:7002"]
      - labels: {site: "3"}
        targets: ["d-gw1.vault.example:7002", "d-gw2.vault.example:7002"]
      - labels: {site: "4"}
        targets: ["e-gw1.vault.example:7002", "e-gw2.vault.example:7002"]
  # A prober labels each probe with the site that it went through, so these targets have no `site`.
  - job_name: hushvault-prober
    static_configs:
      - targets: ["probe1.vault.example:7002", "probe2.vault.example:7002"]
