# For a Prometheus that scrapes one fleet, its boxes as the job `hushvault`, its gateways as `hushvault-gateway`
# and its probers as `hushvault-prober`. alerts.test.yml tests these.
groups:
  - name: hushvault
    rules:
      # With every box down, only the list of targets says how large the fleet is.
      - record: hushvault:seats
        expr: max(hushvault_seats) or count(up{job="hushvault"})
      - record: hushvault:spare_boxes
        expr: (sum(hushvault_ready) or vector(0)) - floor(hushvault:seats / 2) - 1
      # A box that is cut off or waits for its disk keeps its vote. One that restarts needs a majority to get it back.
      - record: hushvault:spare_votes
        expr: sum(min by (instance) (hushvault_log_seated)) - floor(hushvault:seats / 2) - 1
      # Release 0.3.0 has no `hushvault_whole`, and reads its disk before it is ready.
      - record: hushvault:spare_copies
        expr: (sum(hushvault_ready unless on (instance) hushvault_whole == 0) or vector(0)) - floor(hushvault:seats / 2) - 1
      # Every box has the same totals, but one that is catching up replays them from zero.
      - record: hushvault:wrong_guesses
        expr: sum(max by (log) (hushvault_log_wrong_guesses and on (instance) hushvault_ready == 1))
      - record: hushvault:wrong_guesses:rate5m
        expr: delta(hushvault:wrong_guesses[5m]) / 300
      - record: hushvault:allowance_spent:ratio
        expr: max(sum by (instance) (hushvault_log_allowance_spent) / sum by (instance) (hushvault_log_allowance_granted)
          and on (instance) hushvault_ready == 1)
      # Each log has its own part, and the one that is led in the busiest site runs out first.
      - record: hushvault:allowance_spent
        expr: max by (log) (hushvault_log_allowance_spent and on (instance) hushvault_ready == 1)
      - record: hushvault:allowance_refilled
        expr: sum(max by (log) (hushvault_log_allowance_refilled and on (instance) hushvault_ready == 1))
      - record: hushvault:allowance_days_left
        expr: min((max by (log) (hushvault_log_allowance_granted) - hushvault:allowance_spent)
          / (deriv(hushvault:allowance_spent[6h]) > 0) / 86400)

      - alert: VaultClosed
        expr: hushvault:spare_boxes < 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Fewer than a majority of the boxes are ready.
          runbook: docs/runbook.md#a-power-cut

      - alert: MajorityAtRisk
        expr: hushvault:spare_boxes >= 0 and hushvault:spare_boxes < hushvault:seats / 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Losing one more site could close the vault. Restart nothing that is ready.
          runbook: docs/runbook.md#a-dead-site

      # It does not wait, since restarts can take the last votes within a minute. One restart never raises it.
      - alert: VotesRunningOut
        expr: hushvault:spare_votes < hushvault:seats / 10 and hushvault:spare_votes < ceil(hushvault:seats / 2) - 2
        labels: {severity: page}
        annotations:
          summary: A few more restarts would close the vault. Stop whatever restarts boxes.
          runbook: docs/runbook.md#keeping-restarts-short

      - alert: TooFewWholeBoxes
        expr: hushvault:spare_copies < 0 and hushvault:spare_boxes >= 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The vault serves, but no majority is known to hold every record. Empty no disk.
          runbook: docs/runbook.md#keeping-restarts-short

      # A rolling restart uses this margin up, for three readings of a disk.
      - alert: WholeBoxesAtRisk
        expr: hushvault:spare_copies < hushvault:seats / 5 and hushvault:spare_boxes >= hushvault:seats / 5
        for: 4h
        labels: {severity: ticket}
        annotations:
          summary: Many boxes serve and do not become whole. Losing one site could leave no whole majority.
          runbook: docs/runbook.md#keeping-restarts-short

      - alert: BoxDown
        expr: up{job="hushvault"} == 0 or hushvault_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A box is down, halted or not seated.
          runbook: docs/runbook.md#a-dead-box

      - alert: TooFewCopies
        expr: sum(hushvault_log_unavailable_records) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: A box lacks records that no peer supplies. Empty no disk.
          runbook: docs/runbook.md#too-few-copies

      - alert: WrongGuessesSurging
        expr: hushvault:wrong_guesses:rate5m > 10
          and hushvault:wrong_guesses:rate5m > 5 * avg_over_time(hushvault:wrong_guesses:rate5m[1d] offset 15m)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Wrong guesses come five times as fast as in the last day.
          runbook: docs/runbook.md#a-flood

      - alert: AllowanceHalfSpent
        expr: hushvault:allowance_spent:ratio >= 0.5
        labels: {severity: page}
        annotations:
          summary: Half the allowance of wrong guesses is spent. From two thirds on, tries are refused.
          runbook: docs/runbook.md#a-flood

      - alert: AllowanceRunningOut
        expr: hushvault:allowance_days_left < 14
        for: 1h
        labels: {severity: page}
        annotations:
          summary: At the rate of the last six hours, a log spends its part of the allowance within two weeks.
          runbook: docs/runbook.md#the-allowance

      # Guessing that keeps below the rate of the refills never shows as spent.
      - alert: AllowanceRefillingFast
        expr: hushvault:allowance_refilled - min_over_time(hushvault:allowance_refilled[1d]) > 10e6
        labels: {severity: page}
        annotations:
          summary: Within a day, refills have made up for enough wrong guesses to lock a million accounts.
          runbook: docs/runbook.md#a-flood

      - alert: DeletionsHalfSpent
        expr: max(hushvault_log_deletions_spent / hushvault_log_deletions_granted and on (instance) hushvault_ready == 1) >= 0.5
        labels: {severity: ticket}
        annotations:
          summary: Half the budget for deletions is spent. When all is, deletions are refused.
          runbook: docs/runbook.md#the-budget-for-deletions

      - alert: WritesRunningOut
        expr: max(hushvault_log_writes_spent / hushvault_log_writes_granted and on (instance) hushvault_ready == 1) >= 0.95
        labels: {severity: ticket}
        annotations:
          summary: A twentieth of the budget for writes is left. When none is, enrollments and changes are refused.
          runbook: docs/runbook.md#the-budget-for-writes

      - alert: ExtraWritesHalfSpent
        expr: max(hushvault_log_extra_writes_spent / hushvault_log_extra_writes_granted and on (instance) hushvault_ready == 1) >= 0.5
        labels: {severity: ticket}
        annotations:
          summary: Half the extra writes are spent. When all are, accounts past their eighth write can make no more.
          runbook: docs/runbook.md#the-budget-for-writes

      - alert: AccountsDisputed
        expr: max(hushvault_log_disputed_records) > 0
        labels: {severity: page}
        annotations:
          summary: Some accounts have rows that contradict each other, and are refused. Keep the disks.
          runbook: docs/runbook.md#too-few-copies

      - alert: LedgersDiffer
        expr: sum(increase(hushvault_notices_total{kind="ledgers_differ"}[10m])) > 0
        labels: {severity: page}
        annotations:
          summary: Two boxes have applied the same entries with different results. Keep the disks, and run `hushvault fleet status`.
          runbook: docs/runbook.md#ledgers-that-differ

      - alert: SyncsSlow
        expr: rate(hushvault_sync_seconds_total[5m]) / rate(hushvault_syncs_total[5m]) > 0.005
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A sync on one of a box's volumes takes over 5 ms, and a call waits for three.
          runbook: docs/runbook.md#slow-syncs

      # Every box holds the same records, so their disks fill together.
      - alert: DiskFilling
        expr: hushvault_disk_free_bytes / hushvault_disk_bytes < 0.2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Under a fifth of a box's disk is free. On a full one it stops taking calls.
          runbook: docs/runbook.md#running-out-of-room

      - alert: InodesRunningOut
        expr: hushvault_disk_free_inodes / hushvault_disk_inodes < 0.2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A box's disk has used four fifths of its inodes. With none left, it is as good as full.
          runbook: docs/runbook.md#running-out-of-room

      - alert: MemoryRunningOut
        expr: hushvault_memory_free_bytes / hushvault_memory_bytes < 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Under a tenth of a host's memory is left. A box that Linux kills loses its vote.
          runbook: docs/runbook.md#running-out-of-room

      - alert: RestartGettingSlow
        expr: max(hushvault_unsaved_ledger_bytes and on (instance) hushvault_ready == 1) >= 3e9
        labels: {severity: ticket}
        annotations:
          summary: A box would replay over 3 GB of blocks at its next start. Its merges are behind.
          runbook: docs/runbook.md#keeping-restarts-short

      - alert: CurvesFellBack
        expr: hushvault_curves_fell_back == 1
        labels: {severity: page}
        annotations:
          summary: A box has computed a wrong result, so its processor may be faulty.
          runbook: docs/runbook.md#a-box-that-computes-wrongly

      # A box that has just started may not know its latest entries yet. Each use shows for eight hours.
      - alert: VaultReopenedItself
        expr: max(hushvault_permit_uses_owed and on (instance) hushvault_ready == 1) > 0
        labels: {severity: ticket}
        annotations:
          summary: A majority restarted, and the vault reopened under the standing permit. Find out why.
          runbook: docs/tpm.md#the-standing-permit

      # It takes six hours for each billion accounts, and at most twice that.
      - alert: RotationStalled
        expr: max(hushvault_epochs_to_erase) > 0
        for: 2d
        labels: {severity: ticket}
        annotations:
          summary: A rotation has lasted two days. Until it ends, some chip can open old copies of disks.
          runbook: docs/runbook.md#epochs

      - alert: TpmWearingFast
        expr: increase(hushvault_tpm_writes_total[1d]) > 274
        labels: {severity: ticket}
        annotations:
          summary: A TPM is written over twice as often as it can bear for ten years.
          runbook: docs/tpm.md#wear

      - alert: ShuttingOutHonestCalls
        expr: sum(rate(hushvault_shed_total{rank=~"opening|finishing"}[5m])) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Boxes are so short of time that they turn away calls with nothing against them.
          runbook: docs/runbook.md#a-flood

  - name: hushvault-gateway
    rules:
      - record: hushvault_gateway:serving
        expr: hushvault_gateway_ready or up{job="hushvault-gateway"} == 0

      - alert: GatewayDown
        expr: hushvault_gateway:serving == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A gateway is down, or not ready.
          runbook: docs/runbook.md#gateways

      - alert: SiteHasNoGateway
        expr: sum by (site) (hushvault_gateway:serving) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No gateway of a site serves, so its phones go the long way to another.
          runbook: docs/runbook.md#gateways

      - alert: GatewayFailingCalls
        expr: sum by (instance) (rate(hushvault_gateway_events_total{event=~"overload|shed|gave_up|no_box"}[5m]))
          > 1 + 0.05 * sum by (instance) (rate(hushvault_gateway_events_total{event="answered"}[5m]))
          + sum by (instance) (rate(hushvault_gateway_events_total{event="forwarded_suspect"}[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: A gateway finds no box for one in twenty of the calls that it has nothing against.
          runbook: docs/runbook.md#gateways

      - alert: GatewayCannotReload
        expr: hushvault_gateway_reload_failed == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A gateway's certificate, key, pass secrets or fleet file on disk are unusable. It runs on the old ones, and would not start again.
          runbook: docs/runbook.md#gateways

      - alert: GatewayUnknown
        expr: hushvault_gateway_boxes_refusing > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Some boxes do not list a gateway's key, and take no calls from it.
          runbook: docs/runbook.md#gateways

      - alert: CertificateEnding
        expr: hushvault_gateway_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A gateway's certificate ends within three weeks.
          runbook: docs/runbook.md#gateways

  # The boxes and gateways report on themselves. Only these rules say what a phone gets.
  - name: hushvault-prober
    rules:
      - record: hushvault_prober:probes:rate1m
        expr: sum by (site, way, result) (rate(hushvault_prober_probes_total[1m]))

      # Of two probers, one whose own network is down fails no more than half of the probes.
      - alert: ProbesFailing
        expr: sum by (site, way) (hushvault_prober:probes:rate1m{result=~"refused|unknown|denied"})
          > sum by (site, way) (hushvault_prober:probes:rate1m{result="key"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Most recoveries of a test account through a site's gateways fail.
          runbook: docs/runbook.md#the-prober

      - alert: ProbeAccountAltered
        expr: sum by (site) (increase(hushvault_prober_probes_total{result="altered"}[15m])) > 0
        labels: {severity: page}
        annotations:
          summary: A test account is missing or locked, has lost a guess, or gave another key.
          runbook: docs/runbook.md#the-prober

      # Nobody can recover meanwhile, and whoever enrolls is stranded.
      - alert: PepperChanged
        expr: sum(increase(hushvault_prober_probes_total{result="other_pepper"}[15m])) > 0
        labels: {severity: page}
        annotations:
          summary: The account service has another pepper secret than the fleet was founded with.
          runbook: docs/runbook.md#the-pepper-secret

      - alert: ProbesSlow
        expr: histogram_quantile(0.9, sum by (site, le) (rate(hushvault_prober_recovery_seconds_bucket[10m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: One in ten recoveries of a test account through a site takes over half a second.
          runbook: docs/runbook.md#the-prober

      - alert: ProberBlind
        expr: up{job="hushvault-prober"}
          unless on (instance) (rate(hushvault_prober_probes_total{result!="no_credentials"}[2m]) > 0)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A prober is down or gets no credentials, so its silence means nothing.
          runbook: docs/runbook.md#the-prober
