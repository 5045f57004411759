package sitelink

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"time"

	"github.com/pion/dtls/v3"
	dtlsnet "github.com/pion/dtls/v3/pkg/net"
	"github.com/pion/transport/v5/udp"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
)

const (
	udpBufferBytes      = 4 << 20
	udpHandshakeTimeout = 2500 * time.Millisecond
)

// UDPNetwork carries sessions over DTLS, on the UDP port with the number of the RPC port. It falls back to TCP.
type UDPNetwork struct {
	RPCNetwork
	Credentials *identity.Credentials
}

func newDTLSConfig(credentials *identity.Credentials) *dtls.Config {
	config, peer := credentials.NewTLSConfig(), credentials.Identity
	peer.Site = peer.Site.GetPeer()
	return &dtls.Config{
		Certificates: config.Certificates, RootCAs: config.RootCAs, ClientCAs: config.ClientCAs, ServerName: peer.String(),
		ClientAuth: dtls.RequireAndVerifyClientCert, ExtendedMasterSecret: dtls.RequireExtendedMasterSecret,
		CipherSuites: []dtls.CipherSuiteID{dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}, ReplayProtectionWindow: 1024,
		VerifyPeerCertificate: func(_ [][]byte, chains [][]*x509.Certificate) error {
			return chains[0][0].VerifyHostname(peer.String())
		},
	}
}

// JoinSession implements Network.
func (n UDPNetwork) JoinSession(ctx context.Context, relay cluster.Endpoint, sessionID uint64) (Conn, error) {
	address, err := net.ResolveUDPAddr("udp", relay.Address)
	if err != nil {
		return nil, err
	}
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	_ = socket.SetReadBuffer(udpBufferBytes)
	_ = socket.SetWriteBuffer(udpBufferBytes)
	handshakeCtx, cancel := context.WithTimeout(ctx, udpHandshakeTimeout)
	defer cancel()
	encrypted, err := dtls.Client(socket, address, newDTLSConfig(n.Credentials))
	if err != nil || encrypted.HandshakeContext(handshakeCtx) != nil {
		_ = socket.Close()
		return n.RPCNetwork.JoinSession(ctx, relay, sessionID)
	}
	conn := newUDPConn(encrypted)
	return conn, conn.WriteBuffers(binary.LittleEndian.AppendUint64(nil, sessionID))
}

// ListenUDP answers a UDPNetwork for as long as the process runs.
func (r *Receiver) ListenUDP(address string, credentials *identity.Credentials) error {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return err
	}
	plain, err := (&udp.ListenConfig{ReadBufferSize: udpBufferBytes}).Listen("udp", resolved)
	if err != nil {
		return err
	}
	listener, err := dtls.NewListener(dtlsnet.PacketListenerFromListener(plain), newDTLSConfig(credentials))
	if err != nil {
		return err
	}
	go func() {
		for encrypted, err := listener.Accept(); err == nil; encrypted, err = listener.Accept() {
			go func() {
				conn, sessionID := newUDPConn(encrypted), make([]byte, 8)
				if _, err := io.ReadFull(conn, sessionID); err == nil {
					r.ServeConn(binary.LittleEndian.Uint64(sessionID), conn)
				}
			}()
		}
	}()
	return nil
}
