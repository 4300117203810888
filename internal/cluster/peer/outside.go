package peer

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// DialAsOperator opens a connection to a node's Mux for a command that has the cluster's secret. The node's
// certificate may be from the secret's authority, or one of the others.
func DialAsOperator(ctx context.Context, secret Secret, to member.Member, others ...Authority) (net.Conn, error) {
	shown := secret.Issue(member.Operator).forProcess(member.Operator)
	return dialMux(ctx, newTLSConfig(append([]Authority{secret.Authority()}, others...), shown), to)
}

// DialAnonymously opens a connection to a node's Mux without a certificate. The node must prove that one
// of the authorities has signed for it. It closes the connection after a few seconds.
func DialAnonymously(ctx context.Context, to member.Member, authorities ...Authority) (net.Conn, error) {
	return dialMux(ctx, newTLSConfig(authorities), to)
}

func dialMux(ctx context.Context, config *tls.Config, to member.Member) (net.Conn, error) {
	raw, err := dialTCP(ctx, to)
	if err != nil {
		return nil, err
	}
	conn, err := secure(ctx, config, raw, to.ID, protoHTTP)
	if err != nil {
		return nil, err
	}
	return newCallConn(conn, to.ID), nil
}
