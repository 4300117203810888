version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, forbidigo, gocritic, misspell, nolintlint, revive, unconvert, unparam, usetesting]
  settings:
    forbidigo:
      forbid:
        - {pattern: 'ForTest(ing)?$', msg: "a library keeps such a name for its own tests"}
        - {pattern: '^cbor\.(Unmarshal|NewDecoder)$', msg: "decode with internal/codec, which takes text in any encoding"}
    gocritic:
      enabled-checks: [ruleguard]
      settings:
        ruleguard: {rules: '${base-path}/test/lint/rules.go', failOn: all}
  exclusions:
    presets: [std-error-handling]
    rules:
      - {path: _test\.go, text: internal/codec}
      - {path: engine/libav/, linters: [gocritic]} # it judges the code that cgo writes
formatters:
  enable: [gofmt, goimports]
run:
  build-tags: [install, libav, manual]
  allow-parallel-runners: true
