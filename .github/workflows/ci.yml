name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    - cron: "17 5 * * 1" # A vulnerability can be published without any change here.

permissions:
  contents: read

jobs:
  check:
    name: make ${{ matrix.target }}
    runs-on: ubuntu-latest
    # Debian packages Chromium, where Ubuntu has only a snap, and as root `make tools` can install it.
    container:
      image: node:20-bookworm
      options: --init --shm-size 2g --privileged # test-deploy mounts an image's files.
    timeout-minutes: 90
    strategy:
      fail-fast: false
      matrix:
        target: [test, test-extra, vuln]
    steps:
      - uses: actions/checkout@v4
        with:
          fetch-depth: 0 # The test of a takeover builds version 1 from the history.
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - uses: actions/setup-go@v5
        with:
          go-version: 1.26.x
          check-latest: true
          cache-dependency-path: "**/go.sum"
      - if: matrix.target == 'test-extra'
        uses: mamba-org/setup-micromamba@v2
      - run: make ${{ matrix.target }}
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: logs-${{ matrix.target }}
          path: .run/test
          include-hidden-files: true
