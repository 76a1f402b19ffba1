# "page" wakes somebody, and "ticket" can wait for the morning. A rule about a service that you do not run is silent.
# Every rule is by route, so that a sound route hides no broken one. The label "ledger" is the side of a route: ashgrove or brindle.
# Each alert has a heading in docs/runbooks/alerts.md, and a case in alerts_test.yml.
groups:
  - name: every service
    rules:
      - alert: ServiceDown
        expr: up{job="trestle"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbooks/alerts.md#servicedown
      - alert: ServiceNotReady
        expr: trestle_ready == 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} runs, and cannot do its job; /readyz says why."
          runbook: docs/runbooks/alerts.md#servicenotready
      - alert: RouteNotReady
        expr: trestle_route_ready == 0 unless ignoring (route) trestle_ready == 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot serve {{ $labels.route }}; /readyz/{{ $labels.route }} says why."
          runbook: docs/runbooks/alerts.md#routenotready
      - alert: ServiceRestarting
        expr: changes(process_start_time_seconds{job="trestle"}[15m]) > 3
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting."
          runbook: docs/runbooks/alerts.md#servicerestarting

  - name: signer
    rules:
      - alert: SignerHalted
        expr: trestle_signer_halted == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The node of {{ $labels.instance }} contradicts the {{ $labels.direction }} that it signed."
          runbook: docs/runbooks/alerts.md#signerhalted

  - name: coordinator
    rules:
      - alert: TransfersLate
        expr: trestle_coordinator_final_entries offset 30s > trestle_coordinator_consumed_entries
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: Final {{ $labels.direction }} are waiting for longer than 30 s."
          runbook: docs/runbooks/alerts.md#transferslate
      - alert: FeedDown
        expr: >-
          sum without (result) (rate(trestle_coordinator_signer_replies_total[1m]))
          unless ignoring (result) rate(trestle_coordinator_signer_replies_total{result="accepted"}[1m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: {{ $labels.signer }} gives no usable {{ $labels.direction }}."
          runbook: docs/runbooks/alerts.md#feeddown
      - alert: QuorumAtRisk
        expr: count without (alertname, alertstate, severity, signer) (ALERTS{alertname="FeedDown"}) >= 2
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: Two or more signers give no {{ $labels.direction }}."
          runbook: docs/runbooks/alerts.md#quorumatrisk
      - alert: CoordinatorLowOnCoin
        # A key that has run dry spends nothing, so the trend alone would call it healthy.
        expr: predict_linear(trestle_coordinator_fee_balance[1h], 24 * 3600) <= 0 or trestle_coordinator_fee_balance < 0.01
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: {{ $labels.instance }} is out of coin for {{ $labels.direction }}, or will be in a day."
          runbook: docs/runbooks/alerts.md#coordinatorlowoncoin
      - alert: OnwardWaiting
        expr: min by (route) (trestle_coordinator_onward_oldest_seconds) > 600
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: An onward transfer has waited in the Forwarder for ten minutes, and goes back after an hour."
          runbook: docs/runbooks/alerts.md#onwardwaiting
      - alert: OnwardNotReturned
        expr: min by (route) (trestle_coordinator_onward_oldest_seconds) > 3600 + 600
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: An onward transfer is past its hour, and nobody gives it back."
          runbook: docs/runbooks/alerts.md#onwardnotreturned
      - alert: OnwardNotFound
        expr: trestle_coordinator_onward_unexplained_dollars - min_over_time(trestle_coordinator_onward_unexplained_dollars[1h]) >= 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: The Forwarder has gained dollars for which {{ $labels.instance }} finds no onward transfer."
          runbook: docs/runbooks/alerts.md#onwardnotfound
      - alert: OnwardKeyLowOnCoin
        expr: predict_linear(trestle_coordinator_onward_fee_balance[1h], 24 * 3600) <= 0 or trestle_coordinator_onward_fee_balance < 0.01
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is out of coin for onward transfers, or will be in a day."
          runbook: docs/runbooks/alerts.md#onwardkeylowoncoin
      - alert: BatchesReverting
        expr: >-
          sum without (result) (rate(trestle_coordinator_gas_total{result=~"reverted"}[10m]))
          / sum without (result) (rate(trestle_coordinator_gas_total[10m])) > 0.2
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: Over a fifth of the gas for {{ $labels.direction }} is wasted."
          runbook: docs/runbooks/alerts.md#batchesreverting

  - name: monitor
    rules:
      - alert: Incident
        expr: trestle_monitor_alert{alert="incident"} == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The monitor has found the bridge unsound on its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#incident
      - alert: PauseNotLanding
        expr: trestle_monitor_alert{alert="not_paused"} == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The end on its {{ $labels.ledger }} side has to be paused, and is not."
          runbook: docs/runbooks/alerts.md#pausenotlanding
      - alert: BridgePaused
        expr: trestle_monitor_paused == 1
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: The bridge is paused on its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#bridgepaused
      - alert: LaneUnrepaired
        expr: trestle_monitor_alert{alert="unrepaired"} == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The Escrow has booked less than is due, so the bridge cannot be resumed."
          runbook: docs/runbooks/alerts.md#laneunrepaired
      - alert: MonitorBlind
        expr: trestle_monitor_alert{alert="blind"} == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The monitor cannot check its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#monitorblind
      - alert: SuspiciousDelivery
        expr: trestle_monitor_alert{alert="suspicious"} == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: A delivery on its {{ $labels.ledger }} side looks early, but that is not proof."
          runbook: docs/runbooks/alerts.md#suspiciousdelivery
      - alert: MonitorFallingBehind
        expr: trestle_monitor_alert{alert="falling_behind"} == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: The monitor is not keeping up with its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#monitorfallingbehind
      - alert: MonitorCannotPause
        expr: trestle_monitor_alert{alert=~"not_authorized|cannot_sign"} == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The key of the monitor cannot pause its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#monitorcannotpause
      - alert: ChangeScheduled
        expr: trestle_monitor_alert{alert="change_scheduled"} == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: A privileged change is scheduled on its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#changescheduled
      - alert: AdminNominated
        expr: trestle_monitor_alert{alert="admin_nominated"} == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: A new admin has been nominated on its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#adminnominated
      - alert: ReplacementProposed
        expr: trestle_monitor_alert{alert="replacement_proposed"} == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The admin or the guardian is being replaced on its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#replacementproposed
      - alert: BridgeMoving
        expr: trestle_monitor_alert{alert="moving"} == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The bridge has moved on its {{ $labels.ledger }} side, and the monitor lacks its new deployment file."
          runbook: docs/runbooks/alerts.md#bridgemoving
      - alert: MonitorLowOnCoin
        expr: trestle_monitor_alert{alert="fee_balance_low"} == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The monitor may be outbid on its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#monitorlowoncoin
      - alert: MonitorClockBehind
        expr: trestle_monitor_alert{alert="clock_behind"} == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: The clock of {{ $labels.instance }} is behind its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#monitorclockbehind
      - alert: CapNearlySpent
        expr: trestle_monitor_alert{alert="cap_nearly_spent"} == 1
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: Less than a fifth of the daily cap is left on its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#capnearlyspent

  - name: api
    rules:
      # Unlike TransfersLate, these need no coordinator to be running. One replica cannot tell a ledger that has stopped from
      # nodes that lag. So a stall is what one replica's blocks prove, or what no replica has seen end.
      - alert: BridgeStalled
        expr: >-
          max by (route, direction) (trestle_api_health{health="stalled"}) == 1
          or min by (route, direction) (trestle_api_unexplained_waiting_seconds) > 60
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: Final {{ $labels.direction }} have waited over 60 s, and no cap explains it; /v1/status says why."
          runbook: docs/runbooks/alerts.md#bridgestalled
      - alert: LedgerSilent
        expr: min by (route, ledger) (trestle_api_behind) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: No API replica has a recent block of its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#ledgersilent
      - alert: BridgeDegraded
        expr: min by (route, direction) (trestle_api_health{health="degraded"}) == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: Every API replica calls {{ $labels.direction }} degraded; /v1/status says why."
          runbook: docs/runbooks/alerts.md#bridgedegraded
      - alert: APIErrors
        expr: >-
          sum without (code) (rate(trestle_api_request_seconds_count{code=~"5.."}[5m]))
          / sum without (code) (rate(trestle_api_request_seconds_count[5m])) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: {{ $labels.instance }} fails over 5% of requests."
          runbook: docs/runbooks/alerts.md#apierrors
      - alert: WebhookFailing
        expr: trestle_api_webhook_failures > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: The receiver {{ $labels.webhook }} takes no events."
          runbook: docs/runbooks/alerts.md#webhookfailing
      - alert: WebhookBehind
        expr: trestle_api_webhook_lag_seconds > 300
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: The receiver {{ $labels.webhook }} is over five minutes behind {{ $labels.instance }}."
          runbook: docs/runbooks/alerts.md#webhookbehind

  - name: gateway
    rules:
      - alert: GatewayNeedsRecovery
        expr: max by (route) (trestle_gateway_needs_recovery) == 1
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The gateway's database lacks batches that a ledger has run, so it takes and sends nothing."
          runbook: docs/runbooks/alerts.md#gatewayneedsrecovery
      - alert: GatewayDatabaseHasNoStandby
        expr: >-
          max(trestle_gateway_database_standbys) == 0
          and (max(trestle_gateway_database_awaits_standby) == 1 or max(max_over_time(trestle_gateway_database_standbys[1d])) > 0)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The gateway's database has no standby left, so payments wait or are on one disk only."
          runbook: docs/runbooks/alerts.md#gatewaydatabasehasnostandby
      - alert: GatewayHasNoLeader
        expr: max by (route) (trestle_gateway_leader) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: No replica of the gateway holds the lease, so no payment is sent."
          runbook: docs/runbooks/alerts.md#gatewayhasnoleader
      - alert: GatewayQueueStuck
        expr: max by (route, queue) (trestle_gateway_oldest_queued_seconds) > 60 or max by (route, queue) (trestle_gateway_queue_stands_still) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The gateway's queue of {{ $labels.queue }} has waited over a minute; /v1/account says why."
          runbook: docs/runbooks/alerts.md#gatewayqueuestuck
      - alert: GatewayCannotFollow
        expr: max by (route, queue) (trestle_gateway_unread_batches) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: The gateway cannot read what became of some {{ $labels.queue }}, so their statuses are out of date."
          runbook: docs/runbooks/alerts.md#gatewaycannotfollow
      - alert: GatewayCannotSend
        expr: max by (route, ledger) (trestle_gateway_treasury_stalled) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: The gateway cannot send the treasury's batches on its {{ $labels.ledger }} side."
          runbook: docs/runbooks/alerts.md#gatewaycannotsend
      - alert: GatewayPaymentsInDoubt
        expr: max by (route) (trestle_gateway_payments_in_doubt) > 0
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: {{ $value }} of the gateway's payments are in doubt, and wait for an operator."
          runbook: docs/runbooks/alerts.md#gatewaypaymentsindoubt
      - alert: GatewayPaymentsWaiting
        expr: >-
          max by (route, queue) (trestle_gateway_deferred + trestle_gateway_sending) > 0
          unless sum by (route, queue) (rate(trestle_gateway_changes_total{status=~"sent|delivered"}[5m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: The gateway has {{ $labels.queue }} to send, and none has reached a block for ten minutes."
          runbook: docs/runbooks/alerts.md#gatewaypaymentswaiting
      - alert: GatewayFloatLow
        expr: trestle_gateway_balance_dollars{account="treasury",ledger="brindle"} < ignoring (account, ledger) trestle_gateway_float_dollars / 4
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: Under a quarter of the float for instant payments is left."
          runbook: docs/runbooks/alerts.md#gatewayfloatlow
      - alert: GatewayLowOnCoin
        expr: predict_linear(trestle_gateway_coin_wei[1h], 24 * 3600) <= 0 or trestle_gateway_coin_wei < 1e16
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: The gateway's {{ $labels.account }} is out of coin on its {{ $labels.ledger }} side, or will be in a day."
          runbook: docs/runbooks/alerts.md#gatewaylowoncoin
      - alert: GatewayWebhookBehind
        expr: max by (webhook) (trestle_gateway_webhook_lag_seconds or trestle_gateway_unlisted_webhook_lag_seconds) > 300
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The gateway's receiver {{ $labels.webhook }} is over five minutes behind."
          runbook: docs/runbooks/alerts.md#gatewaywebhookbehind

  - name: filler
    rules:
      - alert: FillerLosing
        expr: trestle_filler_lost_dollars > trestle_filler_max_at_risk_dollars / 10
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "Route {{ $labels.route }}: A filler has lost over a tenth of max_at_risk."
          runbook: docs/runbooks/alerts.md#fillerlosing
      - alert: FillerAtItsLimit
        expr: sum without (reason) (increase(trestle_filler_lots_passed_total{reason=~"max_at_risk|tokens"}[15m])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: A filler keeps passing over deposits for want of tokens or of room under max_at_risk."
          runbook: docs/runbooks/alerts.md#filleratitslimit
      - alert: FillerLowOnCoin
        expr: predict_linear(trestle_filler_coins[1h], 24 * 3600) <= 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Route {{ $labels.route }}: A filler is out of coin, or will be in a day."
          runbook: docs/runbooks/alerts.md#fillerlowoncoin
