// Package local starts and stops the nodes of one machine.
package local
