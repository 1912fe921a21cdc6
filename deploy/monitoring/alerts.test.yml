# promtool test rules deploy/monitoring/alerts.test.yml
#
# `*firing` is whatever fires at the time, so each case also shows that nothing else does.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: boxes are lost one after another, until not one answers
    interval: 1m
    input_series:
      - {series: 'hushvault_seats{instance="a"}', values: 45x19 stale}
      # One series stands for the sum of many boxes.
      - {series: 'hushvault_ready{instance="a"}', values: 45 45 45 32 32 32 31 31 31 23 23 23 22 22 22x5 stale}
      - {series: 'up{job="hushvault", instance="a"}', values: 1x19 0x20}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: &at_risk [{labels: '{alertname="MajorityAtRisk"}', value: 1}]}
      - {expr: *firing, eval_time: 11m, exp_samples: *at_risk}
      - {expr: *firing, eval_time: 14m, exp_samples: &closed [{labels: '{alertname="VaultClosed"}', value: 1}]}
      - {expr: *firing, eval_time: 26m, exp_samples: *closed}

  - name: a restart raises nothing, but a box that stays away does
    interval: 1m
    input_series:
      - {series: 'hushvault_seats{instance="a"}', values: 45x30}
      - {series: 'hushvault_ready{instance="a"}', values: 43x30}
      - {series: 'hushvault_ready{instance="b"}', values: 1 0 1 1 1 0x25}
      - {series: 'up{job="hushvault", instance="c"}', values: 1 1 0 1 1 0x25}
    promql_expr_test:
      - {expr: *firing, eval_time: 13m, exp_samples: []}
      - {expr: *firing, eval_time: 16m, exp_samples: [{labels: '{alertname="BoxDown"}', value: 2}]}

  - name: restarts take the votes faster than they come back
    interval: 1m
    input_series:
      - {series: 'hushvault_seats{instance="a"}', values: 45x5}
      - {series: 'hushvault_ready{instance="a"}', values: 45x5}
      - {series: 'hushvault_log_seated{instance="a", log="0"}', values: 45 28 45 45}
      - {series: 'hushvault_log_seated{instance="a", log="1"}', values: 45 28 27 45}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - {expr: *firing, eval_time: 2m, exp_samples: &votes [{labels: '{alertname="VotesRunningOut"}', value: 1}]}
      - {expr: *firing, eval_time: 3m, exp_samples: []}

  - name: one restart of three boxes raises nothing, but two of five do
    interval: 1m
    input_series:
      - {series: 'hushvault_seats{instance="a"}', values: 3 3 5 5}
      - {series: 'hushvault_ready{instance="a"}', values: 3 3 5 5}
      - {series: 'hushvault_log_seated{instance="a", log="0"}', values: 3 2 4 3}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - {expr: *firing, eval_time: 3m, exp_samples: *votes}

  - name: all boxes serve, while first a minority and then a majority have yet to read their disks
    interval: 1m
    input_series:
      - {series: 'hushvault_seats{instance="a"}', values: 45x300}
      # Those of the last release.
      - {series: 'hushvault_ready{instance="a"}', values: 23x10 22x4 23x285}
      - {series: 'hushvault_ready{instance="b"}', values: 22x300}
      - {series: 'hushvault_whole{instance="b"}', values: 0x280 22x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - {expr: *firing, eval_time: 13m, exp_samples: [{labels: '{alertname="TooFewWholeBoxes"}', value: 1}]}
      - {expr: *firing, eval_time: 200m, exp_samples: []}
      - {expr: *firing, eval_time: 250m, exp_samples: [{labels: '{alertname="WholeBoxesAtRisk"}', value: 1}]}
      - {expr: *firing, eval_time: 290m, exp_samples: []}

  - name: a record that comes within a minute raises nothing, but one that no peer supplies does
    interval: 1m
    input_series:
      - {series: 'hushvault_log_unavailable_records{instance="a", log="0"}', values: 0 3 0 0 1x5}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m, exp_samples: []}
      - {expr: *firing, eval_time: 7m, exp_samples: [{labels: '{alertname="TooFewCopies"}', value: 1}]}

  - name: steady typos and a box that catches up are no surge, but ten times the typos are
    interval: 1m
    input_series:
      - {series: 'hushvault_ready{instance="a"}', values: 1x80}
      - {series: 'hushvault_log_wrong_guesses{instance="a", log="0"}', values: 9000000+6000x59 9360000+60000x20}
      - {series: 'hushvault_ready{instance="b"}', values: 1x39 0 0 0 1x5}
      - {series: 'hushvault_log_wrong_guesses{instance="b", log="0"}', values: 9000000+6000x39 0 10 5000000 9258000}
    promql_expr_test:
      - {expr: *firing, eval_time: 47m, exp_samples: []}
      - {expr: *firing, eval_time: 59m, exp_samples: []}
      - {expr: *firing, eval_time: 70m, exp_samples: [{labels: '{alertname="WrongGuessesSurging"}', value: 1}]}

  - name: the allowance is half spent, and then topped up
    interval: 1m
    input_series:
      - {series: 'hushvault_ready{instance="a"}', values: 1x4}
      - {series: 'hushvault_log_allowance_spent{instance="a", log="3"}', values: 0 499 500 500 500}
      - {series: 'hushvault_log_allowance_granted{instance="a", log="3"}', values: 1000 1000 1000 1000 2000}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="AllowanceHalfSpent"}', value: 1}]}
      - {expr: *firing, eval_time: 4m, exp_samples: []}

  - name: one log would last 55 days, then spends at a rate that leaves it 10, and then is topped up
    interval: 1m
    input_series:
      - {series: 'hushvault_ready{instance="a"}', values: 1x900}
      - {series: 'hushvault_log_allowance_granted{instance="a", log="0"}', values: 50000000x840 100000000x59}
      - {series: 'hushvault_log_allowance_spent{instance="a", log="0"}', values: 2000000+600x419 2252000+3200x480}
      # Refunds can outrun the charges for a while.
      - {series: 'hushvault_log_allowance_granted{instance="a", log="1"}', values: 50000000x840 100000000x59}
      - {series: 'hushvault_log_allowance_spent{instance="a", log="1"}', values: 2000000-1x900}
      # A box that is catching up replays years of spending in minutes.
      - {series: 'hushvault_ready{instance="b"}', values: 0x900}
      - {series: 'hushvault_log_allowance_spent{instance="b", log="2"}', values: 0+50000x900}
      - {series: 'hushvault_log_allowance_granted{instance="b", log="2"}', values: 50000000x900}
    promql_expr_test:
      - {expr: &allowance 'count by (alertname) (ALERTS{alertstate="firing", alertname=~"Allowance.*"})', eval_time: 7h, exp_samples: []}
      - {expr: *allowance, eval_time: 13h, exp_samples: [{labels: '{alertname="AllowanceRunningOut"}', value: 1}]}
      - {expr: *allowance, eval_time: 14h5m, exp_samples: []}

  - name: guessing keeps pace with the refills
    interval: 1m
    input_series:
      - {series: 'hushvault_ready{instance="a"}', values: 1x60}
      - {series: 'hushvault_log_allowance_refilled{instance="a", log="3"}', values: 0+277778x60}
    promql_expr_test:
      - {expr: *allowance, eval_time: 30m, exp_samples: []}
      - {expr: *allowance, eval_time: 40m, exp_samples: [{labels: '{alertname="AllowanceRefillingFast"}', value: 1}]}

  - name: the budget for deletions is half spent, and then topped up
    interval: 1m
    input_series:
      - {series: 'hushvault_ready{instance="a"}', values: 1x4}
      - {series: 'hushvault_log_deletions_spent{instance="a", log="3"}', values: 0 499 500 500 500}
      - {series: 'hushvault_log_deletions_granted{instance="a", log="3"}', values: 1000 1000 1000 1000 2000}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="DeletionsHalfSpent"}', value: 1}]}
      - {expr: *firing, eval_time: 4m, exp_samples: []}

  - name: the budget for writes is nearly spent, and then raised
    interval: 1m
    input_series:
      - {series: 'hushvault_ready{instance="a"}', values: 1x4}
      - {series: 'hushvault_log_writes_spent{instance="a", log="3"}', values: 0 949 950 950 950}
      - {series: 'hushvault_log_writes_granted{instance="a", log="3"}', values: 1000 1000 1000 1000 2000}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="WritesRunningOut"}', value: 1}]}
      - {expr: *firing, eval_time: 4m, exp_samples: []}

  - name: the extra writes are half spent, and then raised
    interval: 1m
    input_series:
      - {series: 'hushvault_ready{instance="a"}', values: 1x4}
      - {series: 'hushvault_log_extra_writes_spent{instance="a", log="3"}', values: 0 499 500 500 500}
      - {series: 'hushvault_log_extra_writes_granted{instance="a", log="3"}', values: 1000 1000 1000 1000 2000}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="ExtraWritesHalfSpent"}', value: 1}]}
      - {expr: *firing, eval_time: 4m, exp_samples: []}

  - name: a merge finds rows that contradict each other
    interval: 1m
    input_series:
      - {series: 'hushvault_log_disputed_records{instance="a", log="0"}', values: 0 0 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="AccountsDisputed"}', value: 1}]}

  - name: two ledgers differ, until one box is rebuilt
    interval: 1m
    input_series:
      - {series: 'hushvault_notices_total{instance="a", kind="ledgers_differ"}', values: _ _ 1 3 5 5x15}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - {expr: *firing, eval_time: 3m, exp_samples: [{labels: '{alertname="LedgersDiffer"}', value: 1}]}
      - {expr: *firing, eval_time: 16m, exp_samples: []}

  - name: the syncs of one volume take 4 ms, then 6, and then 4 again
    interval: 1m
    input_series:
      - {series: 'hushvault_syncs_total{instance="a",volume="chip"}', values: 0+5000x70}
      - {series: 'hushvault_sync_seconds_total{instance="a",volume="chip"}', values: 0+20x29 610+30x29 1500+20x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 40m, exp_samples: []}
      - {expr: *firing, eval_time: 55m, exp_samples: [{labels: '{alertname="SyncsSlow"}', value: 1}]}
      - {expr: *firing, eval_time: 68m, exp_samples: []}

  - name: merges fall behind, and catch up
    interval: 1m
    input_series:
      - {series: 'hushvault_ready{instance="a"}', values: 1x4}
      - {series: 'hushvault_unsaved_ledger_bytes{instance="a"}', values: 0 2999999999 3000000000 3000000000 0}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="RestartGettingSlow"}', value: 1}]}
      - {expr: *firing, eval_time: 4m, exp_samples: []}

  - name: a box's vector code disagrees with the curve library
    interval: 1m
    input_series:
      - {series: 'hushvault_curves_fell_back{instance="a"}', values: 0x4 1x4}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="CurvesFellBack"}', value: 1}]}

  - name: the vault reopens under the standing permit
    interval: 1m
    input_series:
      - {series: 'hushvault_ready{instance="a"}', values: 1x10}
      - {series: 'hushvault_permit_uses_owed{instance="a"}', values: 0x4 1x5}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="VaultReopenedItself"}', value: 1}]}

  - name: a TPM advances as usual, and then its box keeps fetching snapshots
    interval: 1m
    input_series:
      - {series: 'hushvault_tpm_writes_total{instance="a"}', values: 0+0.1x100 10+5x100}
    promql_expr_test:
      - {expr: *firing, eval_time: 100m, exp_samples: []}
      - {expr: *firing, eval_time: 200m, exp_samples: [{labels: '{alertname="TpmWearingFast"}', value: 1}]}

  - name: shedding attackers raises nothing, but shedding calls with nothing against them does
    interval: 1m
    input_series:
      - {series: 'hushvault_shed_total{instance="a", rank="deferred"}', values: 0+900000x30}
      - {series: 'hushvault_shed_total{instance="a", rank="opening"}', values: 0x15 0+6000x14}
    promql_expr_test:
      - {expr: *firing, eval_time: 15m, exp_samples: []}
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="ShuttingOutHonestCalls"}', value: 1}]}

  - name: so does shedding what has been begun
    interval: 1m
    input_series:
      - {series: 'hushvault_shed_total{instance="a", rank="finishing"}', values: 0x15 0+6000x14}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="ShuttingOutHonestCalls"}', value: 1}]}

  - name: a gateway restarts, then stays away, and then its site's other gateway reaches no box
    interval: 1m
    input_series:
      - {series: 'up{job="hushvault-gateway", instance="a", site="0"}', values: 1 0 1 0x20}
      - {series: 'hushvault_gateway_ready{job="hushvault-gateway", instance="a", site="0"}', values: 1 stale 1 stale}
      - {series: 'up{job="hushvault-gateway", instance="b", site="0"}', values: 1x23}
      - {series: 'hushvault_gateway_ready{job="hushvault-gateway", instance="b", site="0"}', values: 1x15 0x7}
    promql_expr_test:
      - {expr: *firing, eval_time: 12m, exp_samples: []}
      - {expr: *firing, eval_time: 14m, exp_samples: [&gateway_down {labels: '{alertname="GatewayDown"}', value: 1}]}
      - {expr: *firing, eval_time: 18m, exp_samples: [*gateway_down, {labels: '{alertname="SiteHasNoGateway"}', value: 1}]}

  - name: suspects that boxes refuse raise nothing, but other calls that fail do, and so does a bad certificate
    interval: 1m
    input_series:
      - {series: 'hushvault_gateway_events_total{instance="a", event="answered"}', values: 0+60000x45}
      - {series: 'hushvault_gateway_events_total{instance="a", event="forwarded_suspect"}', values: 0+18000x45}
      - {series: 'hushvault_gateway_events_total{instance="a", event="overload"}', values: 0+18000x45}
      - {series: 'hushvault_gateway_events_total{instance="a", event="gave_up"}', values: 0x15 0+6000x10 60000x20}
      - {series: 'hushvault_gateway_reload_failed{instance="a"}', values: 0x25 1x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 15m, exp_samples: []}
      - {expr: *firing, eval_time: 26m, exp_samples: [{labels: '{alertname="GatewayFailingCalls"}', value: 1}]}
      - {expr: *firing, eval_time: 40m, exp_samples: [{labels: '{alertname="GatewayCannotReload"}', value: 1}]}

  - name: a gateway that some boxes do not know raises an alert, but not while its key is being listed
    interval: 1m
    input_series:
      - {series: 'hushvault_gateway_boxes_refusing{instance="a"}', values: 45x3 0x10 1x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 12m, exp_samples: []}
      - {expr: *firing, eval_time: 30m, exp_samples: [{labels: '{alertname="GatewayUnknown"}', value: 1}]}

  - name: a certificate raises its alert three weeks before it ends
    interval: 1m
    input_series:
      # Three weeks and ten minutes from the start.
      - {series: 'hushvault_gateway_certificate_expiry_timestamp_seconds{instance="a"}', values: 1815000x15}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - {expr: *firing, eval_time: 12m, exp_samples: [{labels: '{alertname="CertificateEnding"}', value: 1}]}

  - name: a minute of failed probes raises nothing, nor does one prober of two, but a site that fails both does
    interval: 30s
    input_series:
      - {series: 'hushvault_prober_probes_total{instance="a", site="0", way="https", result="key"}', values: 0+3x9 27 27 30+3x8 54x40}
      - {series: 'hushvault_prober_probes_total{instance="a", site="0", way="https", result="refused"}', values: 0x9 3 6x9 9+3x40}
      - {series: 'hushvault_prober_probes_total{instance="b", site="0", way="https", result="key"}', values: 0+3x9 27 27 30+3x28 114x20}
      - {series: 'hushvault_prober_probes_total{instance="b", site="0", way="https", result="unknown"}', values: 0x9 3 6x29 9+3x20}
      - {series: 'hushvault_prober_probes_total{instance="b", site="1", way="https", result="key"}', values: 0+3x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 6m, exp_samples: []}
      - {expr: *firing, eval_time: 7m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: []}
      - {expr: *firing, eval_time: 19m, exp_samples: []}
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="ProbesFailing"}', value: 1}]}

  - name: one altered answer pages at once, and is not taken for an outage
    interval: 30s
    input_series:
      - {series: 'hushvault_prober_probes_total{instance="a", site="0", way="https", result="key"}', values: 0+3x60}
      - {series: 'hushvault_prober_probes_total{instance="a", site="0", way="https", result="altered"}', values: 0x9 1x50}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="ProbeAccountAltered"}', value: 1}]}
      - {expr: *firing, eval_time: 25m, exp_samples: []}

  - name: another pepper pages within a minute, and is not taken for an outage
    interval: 10s
    input_series:
      - {series: 'hushvault_prober_probes_total{instance="a", site="0", way="https", result="key"}', values: 0+1x30 30x60}
      - {series: 'hushvault_prober_probes_total{instance="a", site="0", way="https", result="other_pepper"}', values: 0x30 1+1x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="PepperChanged"}', value: 1}]}
      - {expr: *firing, eval_time: 14m, exp_samples: [{labels: '{alertname="PepperChanged"}', value: 1}]}

  - name: a rotation that ends raises nothing, but one that lasts two days does
    interval: 4m
    input_series:
      - {series: 'hushvault_epochs_to_erase{instance="a"}', values: 1x29 0 1x750}
    promql_expr_test:
      - {expr: *firing, eval_time: 49h, exp_samples: []}
      - {expr: *firing, eval_time: 51h, exp_samples: [{labels: '{alertname="RotationStalled"}', value: 1}]}

  - name: a disk, its inodes and memory run low in turn, and a file system with no count of inodes raises nothing
    interval: 1m
    input_series:
      - {series: 'hushvault_disk_bytes{instance="a"}', values: 100x80}
      - {series: 'hushvault_disk_free_bytes{instance="a"}', values: 21x19 19x19 50x40}
      - {series: 'hushvault_disk_inodes{instance="a"}', values: 100x80}
      - {series: 'hushvault_disk_free_inodes{instance="a"}', values: 21x39 19x19 50x20}
      - {series: 'hushvault_disk_inodes{instance="b"}', values: 0x80}
      - {series: 'hushvault_disk_free_inodes{instance="b"}', values: 0x80}
      - {series: 'hushvault_memory_bytes{instance="a"}', values: 100x80}
      - {series: 'hushvault_memory_free_bytes{instance="a"}', values: 11x59 9x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m, exp_samples: []}
      - {expr: *firing, eval_time: 35m, exp_samples: [{labels: '{alertname="DiskFilling"}', value: 1}]}
      - {expr: *firing, eval_time: 55m, exp_samples: [{labels: '{alertname="InodesRunningOut"}', value: 1}]}
      - {expr: *firing, eval_time: 70m, exp_samples: [{labels: '{alertname="MemoryRunningOut"}', value: 1}]}

  - name: probes that grow slow
    interval: 1m
    input_series:
      - {series: 'hushvault_prober_recovery_seconds_bucket{site="0", le="0.5"}', values: 0+12x19 237+9x30}
      - {series: 'hushvault_prober_recovery_seconds_bucket{site="0", le="1.0"}', values: 0+12x50}
      - {series: 'hushvault_prober_recovery_seconds_bucket{site="0", le="+Inf"}', values: 0+12x50}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: []}
      - {expr: *firing, eval_time: 40m, exp_samples: [{labels: '{alertname="ProbesSlow"}', value: 1}]}

  - name: a prober without credentials is blind and reports no outage, and so is one that is down
    interval: 30s
    input_series:
      - {series: 'up{job="hushvault-prober", instance="a"}', values: 1x59 0x40}
      - {series: 'hushvault_prober_probes_total{instance="a", site="0", way="https", result="key"}', values: 0+3x9 27x29 30+3x19 stale}
      - {series: 'hushvault_prober_probes_total{instance="a", site="0", way="https", result="no_credentials"}', values: 0x9 3+3x29 90x19 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 14m, exp_samples: []}
      - {expr: *firing, eval_time: 18m, exp_samples: [{labels: '{alertname="ProberBlind"}', value: 1}]}
      - {expr: *firing, eval_time: 28m, exp_samples: []}
      - {expr: *firing, eval_time: 45m, exp_samples: [{labels: '{alertname="ProberBlind"}', value: 1}]}
