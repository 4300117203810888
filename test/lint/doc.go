// Package gorules has wick's own rules of style. golangci-lint applies them through gocritic's ruleguard check.
package gorules
