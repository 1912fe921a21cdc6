# One Prometheus watches all the boxes and gateways of one fleet. Run a copy in two sites.
# The targets are the ports of deploy/tunnels, so keep them in the order of `hosts`, `gateways` and `probers`.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - ../monitoring/alerts.yml

scrape_configs:
  - job_name: hushvault
    static_configs:
      - {targets: ["127.0.0.1:17000"], labels: {site: "0", instance: "a1.vault.example:7002"}}
      - {targets: ["127.0.0.1:17001"], labels: {site: "0", instance: "a2.vault.example:7002"}}
      - {targets: ["127.0.0.1:17002"], labels: {site: "0", instance: "a3.vault.example:7002"}}
      - {targets: ["127.0.0.1:17003"], labels: {site: "0", instance: "a4.vault.example:7002"}}
      - {targets: ["127.0.0.1:17004"], labels: {site: "0", instance: "a5.vault.example:7002"}}
      - {targets: ["127.0.0.1:17005"], labels: {site: "0", instance: "a6.vault.example:7002"}}
      - {targets: ["127.0.0.1:17006"], labels: {site: "0", instance: "a7.vault.example:7002"}}
      - {targets: ["127.0.0.1:17007"], labels: {site: "0", instance: "a8.vault.example:7002"}}
      - {targets: ["127.0.0.1:17008"], labels: {site: "0", instance: "a9.vault.example:7002"}}
      - {targets: ["127.0.0.1:17009"], labels: {site: "1", instance: "b1.vault.example:7002"}}
      - {targets: ["127.0.0.1:17010"], labels: {site: "1", instance: "b2.vault.example:7002"}}
      - {targets: ["127.0.0.1:17011"], labels: {site: "1", instance: "b3.vault.example:7002"}}
      - {targets: ["127.0.0.1:17012"], labels: {site: "1", instance: "b4.vault.example:7002"}}
      - {targets: ["127.0.0.1:17013"], labels: {site: "1", instance: "b5.vault.example:7002"}}
      - {targets: ["127.0.0.1:17014"], labels: {site: "1", instance: "b6.vault.example:7002"}}
      - {targets: ["127.0.0.1:17015"], labels: {site: "1", instance: "b7.vault.example:7002"}}
      - {targets: ["127.0.0.1:17016"], labels: {site: "1", instance: "b8.vault.example:7002"}}
      - {targets: ["127.0.0.1:17017"], labels: {site: "1", instance: "b9.vault.example:7002"}}
      - {targets: ["127.0.0.1:17018"], labels: {site: "2", instance: "c1.vault.example:7002"}}
      - {targets: ["127.0.0.1:17019"], labels: {site: "2", instance: "c2.vault.example:7002"}}
      - {targets: ["127.0.0.1:17020"], labels: {site: "2", instance: "c3.vault.example:7002"}}
      - {targets: ["127.0.0.1:17021"], labels: {site: "2", instance: "c4.vault.example:7002"}}
      - {targets: ["127.0.0.1:17022"], labels: {site: "2", instance: "c5.vault.example:7002"}}
      - {targets: ["127.0.0.1:17023"], labels: {site: "2", instance: "c6.vault.example:7002"}}
      - {targets: ["127.0.0.1:17024"], labels: {site: "2", instance: "c7.vault.example:7002"}}
      - {targets: ["127.0.0.1:17025"], labels: {site: "2", instance: "c8.vault.example:7002"}}
      - {targets: ["127.0.0.1:17026"], labels: {site: "2", instance: "c9.vault.example:7002"}}
      - {targets: ["127.0.0.1:17027"], labels: {site: "3", instance: "d1.vault.example:7002"}}
      - {targets: ["127.0.0.1:17028"], labels: {site: "3", instance: "d2.vault.example:7002"}}
      - {targets: ["127.0.0.1:17029"], labels: {site: "3", instance: "d3.vault.example:7002"}}
      - {targets: ["127.0.0.1:17030"], labels: {site: "3", instance: "d4.vault.example:7002"}}
      - {targets: ["127.0.0.1:17031"], labels: {site: "3", instance: "d5.vault.example:7002"}}
      - {targets: ["127.0.0.1:17032"], labels: {site: "3", instance: "d6.vault.example:7002"}}
      - {targets: ["127.0.0.1:17033"], labels: {site: "3", instance: "d7.vault.example:7002"}}
      - {targets: ["127.0.0.1:17034"], labels: {site: "3", instance: "d8.vault.example:7002"}}
      - {targets: ["127.0.0.1:17035"], labels: {site: "3", instance: "d9.vault.example:7002"}}
      - {targets: ["127.0.0.1:17036"], labels: {site: "4", instance: "e1.vault.example:7002"}}
      - {targets: ["127.0.0.1:17037"], labels: {site: "4", instance: "e2.vault.example:7002"}}
      - {targets: ["127.0.0.1:17038"], labels: {site: "4", instance: "e3.vault.example:7002"}}
      - {targets: ["127.0.0.1:17039"], labels: {site: "4", instance: "e4.vault.example:7002"}}
      - {targets: ["127.0.0.1:17040"], labels: {site: "4", instance: "e5.vault.example:7002"}}
      - {targets: ["127.0.0.1:17041"], labels: {site: "4", instance: "e6.vault.example:7002"}}
      - {targets: ["127.0.0.1:17042"], labels: {site: "4", instance: "e7.vault.example:7002"}}
      - {targets: ["127.0.0.1:17043"], labels: {site: "4", instance: "e8.vault.example:7002"}}
      - {targets: ["127.0.0.1:17044"], labels: {site: "4", instance: "e9.vault.example:7002"}}
  - job_name: hushvault-gateway
    static_configs:
      - {targets: ["127.0.0.1:18000"], labels: {site: "0", instance: "a-gw1.vault.example:7002"}}
      - {targets: ["127.0.0.1:18001"], labels: {site: "0", instance: "a-gw2.vault.example:7002"}}
      - {targets: ["127.0.0.1:18002"], labels: {site: "1", instance: "b-gw1.vault.example:7002"}}
      - {targets: ["127.0.0.1:18003"], labels: {site: "1", instance: "b-gw2.vault.example:7002"}}
      - {targets: ["127.0.0.1:18004"], labels: {site: "2", instance: "c-gw1.vault.example:7002"}}
      - {targets: ["127.0.0.1:18005"], labels: {site: "2", instance: "c-gw2.vault.example:7002"}}
      - {targets: ["127.0.0.1:18006"], labels: {site: "3", instance: "d-gw1.vault.example:7002"}}
      - {targets: ["127.0.0.1:18007"], labels: {site: "3", instance: "d-gw2.vault.example:7002"}}
      - {targets: ["127.0.0.1:18008"], labels: {site: "4", instance: "e-gw1.vault.example:7002"}}
      - {targets: ["127.0.0.1:18009"], labels: {site: "4", instance: "e-gw2.vault.example:7002"}}
  # A prober labels each probe with the site that it went through, so these targets have no `site`.
  - job_name: hushvault-prober
    static_configs:
      - {targets: ["127.0.0.1:19000"], labels: {instance: "probe1.vault.example:7002"}}
      - {targets: ["127.0.0.1:19001"], labels: {instance: "probe2.vault.example:7002"}}
