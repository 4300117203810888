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
	return dialMux(ctx, operatorsTLS(secret, others), to)
}

// DialAsOperatorThrough is DialAsOperator for a command that can reach only another member, which acts as a go-between.
func DialAsOperatorThrough(ctx context.Context, secret Secret, via member.Member, to member.ID, others ...Authority) (net.Conn, error) {
	raw, err := dialTCP(ctx, via)
	if err != nil {
		return nil, err
	}
	config := operatorsTLS(secret, others)
	conn, err := secure(ctx, config, raw, via.ID, protoTunnel)
	if err != nil {
		return nil, err
	}
	raw, err = requestTunnel(ctx, conn, via.ID, to, httpAckTimeout)
	if err != nil {
		return nil, err
	}
	return openMux(ctx, config, raw, to)
}

func operatorsTLS(secret Secret, others []Authority) *tls.Config {
	shown := secret.Issue(member.Operator).forProcess(member.Operator)
	return newTLSConfig(append([]Authority{secret.Authority()}, others...), shown)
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
	return openMux(ctx, config, raw, to.ID)
}

func openMux(ctx context.Context, config *tls.Config, raw net.Conn, to member.ID) (net.Conn, error) {
	conn, err := secure(ctx, config, raw, to, protoHTTP)
	if err != nil {
		return nil, err
	}
	return newCallConn(conn, to), nil
}
