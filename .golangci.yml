version: "2"
issues: {max-same-issues: 0}
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, forbidigo, gocritic, misspell, nolintlint, revive, unconvert, unparam, usetesting]
  settings:
    forbidigo:
      forbid:
        - {pattern: 'ForTest(ing)?$', msg: "a library keeps such a name for its own tests"}
        - {pattern: '^cbor\.(Unmarshal|NewDecoder)$', msg: "decode with internal/codec, which takes text in any encoding"}
        - {pattern: '^member\.Version\d+$', msg: "only package ledger knows old versions: ask Ledger.Upgraded"}
    gocritic:
      enabled-checks: [ruleguard]
      settings:
        ruleguard: {rules: '${base-path}/test/lint/rules.go', failOn: all}
  exclusions:
    presets: [std-error-handling]
    rules:
      - {path: _test\.go, text: internal/codec}
      - {path: '^internal/ledger/|^(test|bench)/|_test\.go', text: only package ledger}
      - {path: engine/libav/, linters: [gocritic]} # it judges the code that cgo writes
formatters:
  enable: [gofmt, goimports]
run:
  build-tags: [install, libav, manual]
  allow-parallel-runners: true
