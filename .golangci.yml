version: "2"

run:
  allow-parallel-runners: true
  build-tags: [anvil]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - misspell
    - nolintlint
    - unconvert
  settings:
    errcheck:
      exclude-functions:
        - (net/http.ResponseWriter).Write
    staticcheck:
      # Not ST1005: errors may open with a name such as Ashgrove. Not QF: those are matters of taste.
      checks: [all, -ST1005, -ST1020, -ST1021, -ST1022, -QF*]
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofmt
