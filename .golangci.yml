version: "2"

run:
  allow-parallel-runners: true
  build-tags: [anvil, deploy, known]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - misspell
    - nolintlint
    - unconvert
  settings:
    # depguard sees direct imports only. A rule that limits what a package links therefore applies to each package that it
    # allows: whoever adds one to `allow` must add it to `files` too. client/link_test.go covers what other modules import.
    depguard:
      rules:
        # The lab holds faults and adversaries. None of it may reach the program that operators trust with keys.
        product:
          list-mode: lax
          files:
            - "$all"
            - "!${config-path}/lab/**"
          deny:
            - { pkg: trestle.example/trestle/lab, desc: the product must not import the lab }
        # A mistake in code that the monitor shared with the signers would be made, and then approved.
        monitor:
          list-mode: lax
          files:
            - "${config-path}/{protocol,contracts/bindings}/*.go"
            - "${config-path}/internal/services/{monitor,monitor/judge}/*.go"
            - "${config-path}/internal/chain/{bridge,ethrpc,tariff,txmgr,version1}/*.go"
            - "${config-path}/internal/plumbing/{configfile,fsutil,keys,service,daemon,outbound}/*.go"
            - "!$test"
          allow:
            - trestle.example/trestle/protocol$
            - trestle.example/trestle/contracts/bindings$
            - trestle.example/trestle/internal/chain/bridge$
            - trestle.example/trestle/internal/plumbing/configfile$
            - trestle.example/trestle/internal/chain/ethrpc$
            - trestle.example/trestle/internal/plumbing/fsutil$
            - trestle.example/trestle/internal/plumbing/keys$
            - trestle.example/trestle/internal/plumbing/service$
            - trestle.example/trestle/internal/plumbing/daemon$
            - trestle.example/trestle/internal/plumbing/outbound$
            - trestle.example/trestle/internal/chain/tariff$
            - trestle.example/trestle/internal/chain/txmgr$
            - trestle.example/trestle/internal/chain/version1$
            - trestle.example/trestle/internal/services/monitor/judge$
          deny:
            - { pkg: trestle.example/trestle/, desc: "the monitor links this package, and must share no logic with the signers" }
        # A bug that the lab's checker shared with the bridge could hide itself.
        checker:
          list-mode: lax
          files:
            - "${config-path}/lab/{checker,ledger/control,ledger/entry,ledger/peer,record,scenario}/*.go"
            - "!$test"
          allow:
            - trestle.example/trestle/protocol$
            - trestle.example/trestle/contracts/bindings$
            - trestle.example/trestle/lab/ledger/control$
            - trestle.example/trestle/lab/ledger/entry$
            - trestle.example/trestle/lab/ledger/peer$
            - trestle.example/trestle/lab/record$
            - trestle.example/trestle/lab/scenario$
          deny:
            - { pkg: trestle.example/trestle/, desc: "the checker links this package, and must share no logic with the bridge" }
        # These packages are at the bottom, so that any other can import them.
        foundations:
          list-mode: lax
          files:
            - "${config-path}/{protocol,contracts/bindings,internal/chain/ethrpc,internal/plumbing/fsutil,internal/plumbing/outbound}/*.go"
            - "!$test"
          allow:
            - trestle.example/trestle/internal/plumbing/outbound$
          deny:
            - { pkg: trestle.example/trestle/, desc: this package imports no other package of the project }
        client:
          list-mode: lax
          files:
            - "${config-path}/client/*.go"
            - "${config-path}/internal/engine/**"
            - "!$test"
          deny:
            - { pkg: trestle.example/trestle/internal/services, desc: the client must link no server }
            - { pkg: trestle.example/trestle/internal/plumbing/daemon, desc: the client must link no server }
        keys:
          list-mode: lax
          files:
            - "${config-path}/{internal/plumbing/keys,kms/awskms,kms/googlekms}/*.go"
            - "!$test"
          deny:
            - { pkg: trestle.example/trestle/internal/plumbing/daemon, desc: the client links keys and must link no server }
        audit:
          list-mode: lax
          files:
            - "${config-path}/internal/tools/{audit,history}/*.go"
            - "!$test"
          deny:
            - { pkg: trestle.example/trestle/internal/tools/repair, desc: the audit checks repairs and must not depend on their planner }
        transfer:
          list-mode: lax
          files:
            - "${config-path}/transfer/*.go"
            - "!$test"
          allow:
            - trestle.example/trestle/protocol$
          deny:
            - { pkg: trestle.example/trestle/, desc: a transfer's stage is decided without I/O }
        index:
          list-mode: lax
          files:
            - "${config-path}/internal/services/api/index/*.go"
            - "!$test"
          deny:
            - { pkg: trestle.example/trestle/client, desc: what the index and the client share belongs in transfer or gather }
            - { pkg: trestle.example/trestle/internal/engine, desc: what the index and the client share belongs in transfer or gather }
    forbidigo:
      forbid:
        - { pattern: '^protocol\.', msg: "the checker may take only the names of the two ledgers from protocol" }
    errcheck:
      exclude-functions:
        - (net/http.ResponseWriter).Write
    staticcheck:
      # Not ST1005: errors may open with a name such as Ashgrove. Not QF: those are matters of taste.
      checks: [all, -ST1005, -ST1020, -ST1021, -ST1022, -QF*]
  exclusions:
    presets:
      - std-error-handling
    rules:
      - { linters: [forbidigo], path-except: '^lab/(checker|ledger/(control|entry|peer)|record|scenario)/' }
      - { linters: [forbidigo], path: _test\.go }
      - { linters: [forbidigo], text: '`protocol\.(Side|Sides|Ashgrove|Brindle)\b' }

formatters:
  enable:
    - gofmt
