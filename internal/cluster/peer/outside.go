package peer

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// DialAsOperator opens a connection to a node's Mux for a command that has the operator's credential.
func DialAsOperator(ctx context.Context, operator Credential, to member.Member) (net.Conn, error) {
	return dialMux(ctx, operatorsTLS(operator), to)
}

// DialAsOperatorThrough is DialAsOperator for a command that can reach only another member, which acts as a go-between.
func DialAsOperatorThrough(ctx context.Context, operator Credential, via member.Member, to member.ID) (net.Conn, error) {
	raw, err := dialTCP(ctx, via)
	if err != nil {
		return nil, err
	}
	config := operatorsTLS(operator)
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

func operatorsTLS(c Credential) *tls.Config {
	return newTLSConfig(append(c.OutgoingAuthorities(), c.Authority), tls.Certificate{Certificate: c.crossSigned(c.Chain), PrivateKey: c.Key})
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
