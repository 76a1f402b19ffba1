# For `promtool test rules`. Each check lists everything that fires at that moment, so it also shows what does not.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: a healthy bridge at peak, through one quick restart, wakes nobody
    interval: 30s
    input_series:
      - { series: 'up{job="trestle"}', values: "1x9 0 1x60" }
      - { series: trestle_ready, values: "1x9 stale 0 0 1x58" }
      - { series: 'process_start_time_seconds{job="trestle"}', values: "1x9 stale 2x60" }
      - { series: trestle_signer_halted, values: "0x70" }
      - { series: trestle_coordinator_final_entries, values: "3600+9000x70" }
      - { series: trestle_coordinator_consumed_entries, values: "0+9000x70" }
      - { series: 'trestle_coordinator_signer_replies_total{signer="a",result="accepted"}', values: "0+15x70" }
      - { series: 'trestle_coordinator_signer_replies_total{signer="a",result="failed"}', values: "0+1x70" }
      - { series: trestle_coordinator_fee_balance, values: "5000-1x70" }
      - { series: 'trestle_coordinator_gas_total{result="delivered"}', values: "0+100x70" }
      - { series: 'trestle_coordinator_gas_total{result="reverted"}', values: "0+10x70" }
      - { series: 'trestle_monitor_alert{alert="incident"}', values: "0x70" }
      - { series: 'trestle_monitor_alert{alert="blind"}', values: "0x9 1 0x60" }
      - { series: trestle_monitor_paused, values: "0x70" }
      - { series: trestle_filler_lost_dollars, values: "100x9 9000 100x60" }
      - { series: trestle_filler_max_at_risk_dollars, values: "25000x70" }
      - { series: 'trestle_filler_lots_passed_total{reason="fee"}', values: "0+5x70" }
      - { series: 'trestle_api_request_seconds_count{code="200"}', values: "0+100x70" }
      - { series: 'trestle_api_request_seconds_count{code="503"}', values: "0+1x70" }
      - { series: 'trestle_api_health{health="stalled"}', values: "0x70" }
      - { series: 'trestle_api_health{health="degraded"}', values: "0x9 1 1 0x59" }
      - { series: 'trestle_api_unexplained_waiting_seconds{instance="a"}', values: "12x70" }
      - { series: 'trestle_api_unexplained_waiting_seconds{instance="cut off"}', values: "0+30x70" }
      - { series: 'trestle_api_behind{instance="a"}', values: "0x9 1 0x60" }
      - { series: 'trestle_api_behind{instance="cut off"}', values: "1x70" }
      - { series: trestle_api_webhook_failures, values: "0x9 1 2 3 0x58" }
      - { series: trestle_api_webhook_lag_seconds, values: "2x9 30+30x14 2x45" }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[35m])', eval_time: 35m, exp_samples: [] }

  - name: processes in trouble
    interval: 30s
    input_series:
      - { series: 'up{job="trestle",instance="a"}', values: "0x10" }
      - { series: 'up{job="other",instance="z"}', values: "0x10" }
      - { series: 'trestle_ready{instance="b"}', values: "0x10" }
      - { series: 'trestle_route_ready{instance="b",route="cedar"}', values: "0x10" }
      - { series: 'process_start_time_seconds{job="trestle",instance="c"}', values: "0+30x10" }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="ServiceDown"}', value: 1 }
          - { labels: '{alertname="ServiceNotReady"}', value: 1 }
          - { labels: '{alertname="ServiceRestarting"}', value: 1 }

  - name: one route is broken, and only its alerts fire
    interval: 30s
    input_series:
      - { series: trestle_ready, values: "1x30" }
      - { series: 'trestle_route_ready{route="base"}', values: "1x30" }
      - { series: 'trestle_route_ready{route="cedar"}', values: "0x30" }
      - { series: 'trestle_api_behind{route="base",ledger="brindle"}', values: "0x30" }
      - { series: 'trestle_api_behind{route="cedar",ledger="brindle"}', values: "1x30" }
      - { series: 'trestle_api_unexplained_waiting_seconds{route="base",direction="deposits"}', values: "0x30" }
      - { series: 'trestle_api_unexplained_waiting_seconds{route="cedar",direction="deposits"}', values: "90x30" }
      - { series: 'trestle_api_health{route="base",health="degraded"}', values: "0x30" }
      - { series: 'trestle_api_health{route="cedar",health="degraded"}', values: "1x30" }
      - { series: 'trestle_gateway_leader{route="base"}', values: "1x30" }
      - { series: 'trestle_gateway_leader{route="cedar"}', values: "0x30" }
      - { series: 'trestle_gateway_needs_recovery{route="base"}', values: "0x30" }
      - { series: 'trestle_gateway_needs_recovery{route="cedar"}', values: "1x30" }
      - { series: 'trestle_gateway_payments_in_doubt{route="base"}', values: "0x30" }
      - { series: 'trestle_gateway_payments_in_doubt{route="cedar"}', values: "1x30" }
      - { series: 'trestle_gateway_treasury_stalled{route="base"}', values: "0x30" }
      - { series: 'trestle_gateway_treasury_stalled{route="cedar"}', values: "1x30" }
      - { series: 'trestle_coordinator_signer_replies_total{route="base",signer="a",result="failed"}', values: "0+15x30" }
      - { series: 'trestle_coordinator_signer_replies_total{route="base",signer="b",result="accepted"}', values: "0+15x30" }
      - { series: 'trestle_coordinator_signer_replies_total{route="cedar",signer="a",result="accepted"}', values: "0+15x30" }
      - { series: 'trestle_coordinator_signer_replies_total{route="cedar",signer="b",result="failed"}', values: "0+15x30" }
    promql_expr_test:
      - expr: count by (alertname, route) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="FeedDown",route="base"}', value: 1 }
          - { labels: '{alertname="FeedDown",route="cedar"}', value: 1 }
          - { labels: '{alertname="RouteNotReady",route="cedar"}', value: 1 }
          - { labels: '{alertname="LedgerSilent",route="cedar"}', value: 1 }
          - { labels: '{alertname="BridgeStalled",route="cedar"}', value: 1 }
          - { labels: '{alertname="BridgeDegraded",route="cedar"}', value: 1 }
          - { labels: '{alertname="GatewayHasNoLeader",route="cedar"}', value: 1 }
          - { labels: '{alertname="GatewayNeedsRecovery",route="cedar"}', value: 1 }
          - { labels: '{alertname="GatewayPaymentsInDoubt",route="cedar"}', value: 1 }
          - { labels: '{alertname="GatewayCannotSend",route="cedar"}', value: 1 }

  - name: one feed dies, then another lies, and deliveries fall a minute behind
    interval: 30s
    input_series:
      - { series: 'trestle_coordinator_signer_replies_total{signer="a",result="failed"}', values: "0+150x30" }
      - { series: 'trestle_coordinator_signer_replies_total{signer="b",result="accepted"}', values: "0+15x16 240x13" }
      - { series: 'trestle_coordinator_signer_replies_total{signer="b",result="rejected"}', values: "0x16 150+150x13" }
      - { series: 'trestle_coordinator_signer_replies_total{signer="c",result="accepted"}', values: "0+15x30" }
      - { series: trestle_coordinator_final_entries, values: "0+9000x30" }
      - { series: trestle_coordinator_consumed_entries, values: "0+9000x16 144000 144000+9000x12" }
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="FeedDown"}', value: 1 }
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="FeedDown"}', value: 1 }
          - { labels: '{alertname="QuorumAtRisk"}', value: 1 }
          - { labels: '{alertname="TransfersLate"}', value: 1 }

  - name: two signers answer, but abstain or have halted
    interval: 30s
    input_series:
      - { series: 'trestle_coordinator_signer_replies_total{signer="a",result="accepted"}', values: "15x20" }
      - { series: 'trestle_coordinator_signer_replies_total{signer="a",result="out"}', values: "0+15x20" }
      - { series: 'trestle_coordinator_signer_replies_total{signer="b",result="out"}', values: "0+15x20" }
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="FeedDown"}', value: 2 }
          - { labels: '{alertname="QuorumAtRisk"}', value: 1 }

  - name: a ledger halts while a transfer waits, and one replica is catching up
    interval: 30s
    input_series:
      - { series: 'trestle_api_health{direction="deposits",health="stalled",instance="a"}', values: "0x10" }
      - { series: 'trestle_api_unexplained_waiting_seconds{direction="deposits",instance="a"}', values: "5+30x10" }
      - { series: 'trestle_api_unexplained_waiting_seconds{direction="deposits",instance="b"}', values: "NaN NaN NaN NaN NaN" }
      - { series: 'trestle_api_behind{ledger="brindle",instance="a"}', values: "0 1x9" }
      - { series: 'trestle_api_behind{ledger="brindle",instance="b"}', values: "1x10" }
    promql_expr_test:
      - { expr: *firing, eval_time: 1m, exp_samples: [] }
      - expr: *firing
        eval_time: 90s
        exp_samples:
          - { labels: '{alertname="BridgeStalled"}', value: 1 }
          - { labels: '{alertname="LedgerSilent"}', value: 1 }

  - name: no coordinator reports while deposits are stuck, and payouts have no signer to spare
    interval: 30s
    input_series:
      - { series: 'trestle_api_health{direction="deposits",health="stalled",instance="a"}', values: "0 0 1x22" }
      - { series: 'trestle_api_health{direction="deposits",health="stalled",instance="stale"}', values: "0x24" }
      - { series: 'trestle_api_health{direction="deposits",health="degraded",instance="a"}', values: "0x24" }
      - { series: 'trestle_api_health{direction="deposits",health="degraded",instance="stale"}', values: "1x24" }
      - { series: 'trestle_api_health{direction="payouts",health="degraded",instance="a"}', values: "1x24" }
    promql_expr_test:
      - expr: *firing
        eval_time: 90s
        exp_samples:
          - { labels: '{alertname="BridgeStalled"}', value: 1 }
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="BridgeStalled"}', value: 1 }
          - { labels: '{alertname="BridgeDegraded"}', value: 1 }

  - name: a fee war, and an API in trouble
    interval: 30s
    input_series:
      - { series: trestle_coordinator_fee_balance, values: "1000-1x40" }
      - { series: 'trestle_coordinator_gas_total{result="delivered"}', values: "0+100x40" }
      - { series: 'trestle_coordinator_gas_total{result="reverted"}', values: "0+50x40" }
      - { series: 'trestle_api_request_seconds_count{code="200"}', values: "0+100x40" }
      - { series: 'trestle_api_request_seconds_count{code="503"}', values: "0+10x40" }
      - { series: trestle_api_webhook_failures, values: "1+1x40" }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="CoordinatorLowOnCoin"}', value: 1 }
          - { labels: '{alertname="BatchesReverting"}', value: 1 }
          - { labels: '{alertname="APIErrors"}', value: 1 }
          - { labels: '{alertname="WebhookFailing"}', value: 1 }

  - name: one route's onward transfers go on, and another's wait for a key without coin
    interval: 1m
    input_series:
      - { series: 'trestle_coordinator_onward_oldest_seconds{route="base",instance="a"}', values: "12x75" }
      - { series: 'trestle_coordinator_onward_oldest_seconds{route="base",instance="cut off"}', values: "0+60x75" }
      - { series: 'trestle_coordinator_onward_oldest_seconds{route="cedar",instance="a"}', values: "0+60x75" }
      - { series: trestle_coordinator_onward_fee_balance, values: "0.001x75" }
    promql_expr_test:
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="OnwardWaiting"}', value: 1 }
          - { labels: '{alertname="OnwardKeyLowOnCoin"}', value: 1 }
      - expr: *firing
        eval_time: 72m
        exp_samples:
          - { labels: '{alertname="OnwardWaiting"}', value: 1 }
          - { labels: '{alertname="OnwardNotReturned"}', value: 1 }
          - { labels: '{alertname="OnwardKeyLowOnCoin"}', value: 1 }

  - name: a coordinator's nodes hide an onward transfer, and another Forwarder has an old gift
    interval: 1m
    input_series:
      - { series: 'trestle_coordinator_onward_unexplained_dollars{route="base"}', values: "0x5 10x30" }
      - { series: 'trestle_coordinator_onward_unexplained_dollars{route="cedar"}', values: "500x36" }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="OnwardNotFound"}', value: 1 }

  - name: a receiver that answers every request, but too slowly
    interval: 30s
    input_series:
      - { series: trestle_api_webhook_failures, values: "0x40" }
      - { series: trestle_api_webhook_lag_seconds, values: "0+15x40" }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WebhookBehind"}', value: 1 }

  - name: a coordinator that has run dry stays low on coin until it is topped up
    interval: 1m
    input_series:
      - { series: trestle_coordinator_fee_balance, values: "12.001-0.4x29 0.001x300 50x90" }
    promql_expr_test:
      - expr: *firing
        eval_time: 5h
        exp_samples:
          - { labels: '{alertname="CoordinatorLowOnCoin"}', value: 1 }
      - { expr: *firing, eval_time: 5h35m, exp_samples: [] }

  - name: a too-deep reorg pages at once, and the rest follow
    interval: 30s
    input_series:
      - { series: trestle_signer_halted, values: "1x4" }
      - { series: 'trestle_monitor_alert{alert="incident",ledger="brindle",route="cedar"}', values: "1x4" }
      - { series: 'trestle_monitor_alert{alert="not_paused"}', values: "1x4" }
      - { series: trestle_monitor_paused, values: "0 1x3" }
      - { series: 'trestle_monitor_alert{alert="unrepaired"}', values: "0 1x3" }
      - { series: 'trestle_monitor_alert{alert="blind"}', values: "1x4" }
      - { series: 'trestle_monitor_alert{alert="suspicious"}', values: "0 1x3" }
      - { series: 'trestle_monitor_alert{alert="falling_behind"}', values: "1x4" }
      - { series: 'trestle_monitor_alert{alert="not_authorized"}', values: "0 1x3" }
      - { series: 'trestle_monitor_alert{alert="fee_balance_low"}', values: "0 1x3" }
      - { series: 'trestle_monitor_alert{alert="clock_behind"}', values: "1x4" }
      - { series: 'trestle_monitor_alert{alert="change_scheduled"}', values: "0 1x3" }
      - { series: 'trestle_monitor_alert{alert="admin_nominated"}', values: "0 1x3" }
      - { series: 'trestle_monitor_alert{alert="replacement_proposed"}', values: "0 1x3" }
      - { series: 'trestle_monitor_alert{alert="moving"}', values: "0 1x3" }
      - { series: 'trestle_monitor_alert{alert="cap_nearly_spent"}', values: "0 1x3" }
    alert_rule_test:
      - alertname: Incident
        eval_time: 0s
        exp_alerts:
          - exp_labels: { severity: page, alert: incident, ledger: brindle, route: cedar }
            exp_annotations:
              summary: "Route cedar: The monitor has found the bridge unsound on its brindle side."
              runbook: docs/runbooks/alerts.md#incident
    promql_expr_test:
      - expr: *firing
        eval_time: 0s
        exp_samples:
          - { labels: '{alertname="SignerHalted"}', value: 1 }
          - { labels: '{alertname="Incident"}', value: 1 }
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="SignerHalted"}', value: 1 }
          - { labels: '{alertname="Incident"}', value: 1 }
          - { labels: '{alertname="PauseNotLanding"}', value: 1 }
          - { labels: '{alertname="BridgePaused"}', value: 1 }
          - { labels: '{alertname="LaneUnrepaired"}', value: 1 }
          - { labels: '{alertname="MonitorBlind"}', value: 1 }
          - { labels: '{alertname="SuspiciousDelivery"}', value: 1 }
          - { labels: '{alertname="MonitorFallingBehind"}', value: 1 }
          - { labels: '{alertname="MonitorCannotPause"}', value: 1 }
          - { labels: '{alertname="MonitorLowOnCoin"}', value: 1 }
          - { labels: '{alertname="MonitorClockBehind"}', value: 1 }
          - { labels: '{alertname="ChangeScheduled"}', value: 1 }
          - { labels: '{alertname="AdminNominated"}', value: 1 }
          - { labels: '{alertname="ReplacementProposed"}', value: 1 }
          - { labels: '{alertname="BridgeMoving"}', value: 1 }
          - { labels: '{alertname="CapNearlySpent"}', value: 1 }

  - name: a busy gateway, through a change of leader, wakes nobody
    interval: 30s
    input_series:
      - { series: 'trestle_gateway_needs_recovery', values: "0x40" }
      - { series: 'trestle_gateway_leader{instance="a"}', values: "1x9 stale" }
      - { series: 'trestle_gateway_leader{instance="b"}', values: "0x10 1x29" }
      - { series: 'trestle_gateway_oldest_queued_seconds', values: "1x9 20 1x29" }
      - { series: 'trestle_gateway_deferred', values: "3x40" }
      - { series: 'trestle_gateway_sending', values: "9000x40" }
      - { series: 'trestle_gateway_changes_total{status="sent"}', values: "0+9000x40" }
      - { series: 'trestle_gateway_treasury_stalled', values: "0x9 1 0x29" }
      - { series: 'trestle_gateway_balance_dollars{account="treasury",ledger="brindle"}', values: "500x40" }
      - { series: 'trestle_gateway_float_dollars', values: "1000x40" }
      - { series: 'trestle_gateway_coin_wei', values: "1e20-1e14x40" }
      - { series: 'trestle_gateway_webhook_lag_seconds', values: "2x40" }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: [] }

  - name: a gateway with one disk has no standby to lose
    interval: 30s
    input_series:
      - { series: trestle_gateway_database_standbys, values: "0x10" }
      - { series: trestle_gateway_database_awaits_standby, values: "0x10" }
    promql_expr_test:
      - { expr: *firing, eval_time: 3m, exp_samples: [] }

  - name: a switchover leaves a primary alone for a moment
    interval: 30s
    input_series:
      - { series: trestle_gateway_database_standbys, values: "2x4 NaN 0 1x3" }
      - { series: trestle_gateway_database_awaits_standby, values: "1x10" }
    promql_expr_test:
      - { expr: *firing, eval_time: 3m, exp_samples: [] }

  - name: commits wait for a standby that is not there
    interval: 30s
    input_series:
      - { series: trestle_gateway_database_standbys, values: "0x10" }
      - { series: trestle_gateway_database_awaits_standby, values: "1x10" }
    promql_expr_test:
      - { expr: *firing, eval_time: 3m, exp_samples: [{ labels: '{alertname="GatewayDatabaseHasNoStandby"}', value: 1 }] }

  - name: a primary goes on without the standby that it had
    interval: 30s
    input_series:
      - { series: trestle_gateway_database_standbys, values: "1 0x9" }
      - { series: trestle_gateway_database_awaits_standby, values: "0x10" }
    promql_expr_test:
      - { expr: *firing, eval_time: 3m, exp_samples: [{ labels: '{alertname="GatewayDatabaseHasNoStandby"}', value: 1 }] }

  - name: a gateway whose queue is empty has a batch in no block, and cannot read another
    interval: 30s
    input_series:
      - { series: trestle_gateway_oldest_queued_seconds, values: "0x20" }
      - { series: trestle_gateway_queue_stands_still, values: "1x20" }
      - { series: trestle_gateway_unread_batches, values: "1x20" }
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{ labels: '{alertname="GatewayQueueStuck"}', value: 1 }, { labels: '{alertname="GatewayCannotFollow"}', value: 1 }]

  - name: a gateway in every kind of trouble
    interval: 30s
    input_series:
      - { series: 'trestle_gateway_needs_recovery', values: "1x40" }
      - { series: 'trestle_gateway_leader', values: "0x40" }
      - { series: 'trestle_gateway_oldest_queued_seconds', values: "0+30x40" }
      - { series: 'trestle_gateway_deferred', values: "0x40" }
      - { series: 'trestle_gateway_sending', values: "5x40" }
      - { series: 'trestle_gateway_treasury_stalled', values: "1x40" }
      - { series: 'trestle_gateway_payments_in_doubt', values: "2x40" }
      - { series: 'trestle_gateway_balance_dollars{account="treasury",ledger="brindle"}', values: "200x40" }
      - { series: 'trestle_gateway_float_dollars', values: "1000x40" }
      - { series: 'trestle_gateway_coin_wei', values: "1e20-1e18x40" }
      - { series: 'trestle_gateway_webhook_lag_seconds', values: "0+30x40" }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="GatewayNeedsRecovery"}', value: 1 }
          - { labels: '{alertname="GatewayHasNoLeader"}', value: 1 }
          - { labels: '{alertname="GatewayQueueStuck"}', value: 1 }
          - { labels: '{alertname="GatewayCannotSend"}', value: 1 }
          - { labels: '{alertname="GatewayPaymentsInDoubt"}', value: 1 }
          - { labels: '{alertname="GatewayPaymentsWaiting"}', value: 1 }
          - { labels: '{alertname="GatewayFloatLow"}', value: 1 }
          - { labels: '{alertname="GatewayLowOnCoin"}', value: 1 }
          - { labels: '{alertname="GatewayWebhookBehind"}', value: 1 }

  - name: a filler in every kind of trouble
    interval: 30s
    input_series:
      - { series: trestle_filler_lost_dollars, values: "3000x40" }
      - { series: trestle_filler_max_at_risk_dollars, values: "25000x40" }
      - { series: 'trestle_filler_lots_passed_total{reason="max_at_risk"}', values: "0+5x40" }
      - { series: trestle_filler_coins, values: "100-1x40" }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="FillerLosing"}', value: 1 }
          - { labels: '{alertname="FillerAtItsLimit"}', value: 1 }
          - { labels: '{alertname="FillerLowOnCoin"}', value: 1 }
