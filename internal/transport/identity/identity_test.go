package identity

import (
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

const testClusterID = "0123456789abcdef"

func newTestAuthority(t *testing.T) *Authority {
	authority, err := NewAuthority(testClusterID)
	require.NoError(t, err)
	return authority
}

func issueTestPair(t *testing.T, authority *Authority, site cluster.Site, role cluster.Role) KeyPair {
	pair, err := authority.IssueKeyPair(site, role)
	require.NoError(t, err)
	return pair
}

func TestSavedAuthorityIssuesCertificatesThatNameTheirHolder(t *testing.T) {
	authority, err := ParseAuthority(newTestAuthority(t).KeyPair)
	require.NoError(t, err)
	require.Equal(t, testClusterID, authority.GetClusterID())
	for name, expected := range map[string]Identity{
		"node.a.0123456789abcdef.haystore.invalid":      {testClusterID, cluster.SiteA, cluster.NodeRole, 0},
		"directory.b.0123456789abcdef.haystore.invalid": {testClusterID, cluster.SiteB, cluster.DirectoryRole, 0},
	} {
		credentials, err := NewCredentials(authority.Certificate, issueTestPair(t, authority, expected.Site, expected.Role))
		require.NoError(t, err)
		require.Equal(t, expected, credentials.Identity)
		leaf := credentials.NewTLSConfig().Certificates[0].Leaf
		require.Equal(t, []string{name}, leaf.DNSNames)
		require.False(t, leaf.IsCA)
		require.Less(t, leaf.NotBefore, time.Now().AddDate(0, -6, 0), "a machine's wall clock may be behind")
	}
}

func TestMalformedNamesAreRefused(t *testing.T) {
	for _, name := range []string{
		"", "node.a.01", "node.a.haystore.invalid", "node.c.01.haystore.invalid", "admin.a.01.haystore.invalid",
		"x.node.a.01.haystore.invalid", "node.a.01.haystore.invalid.example",
	} {
		_, err := ParseIdentity(&x509.Certificate{DNSNames: []string{name}})
		require.Error(t, err, name)
	}
}

func TestUnusableCredentialsAreRefused(t *testing.T) {
	authority := newTestAuthority(t)
	pair, other := issueTestPair(t, authority, cluster.SiteA, cluster.NodeRole), issueTestPair(t, authority, cluster.SiteA, cluster.NodeRole)
	for expectedText, input := range map[string]struct {
		authorities []byte
		pair        KeyPair
	}{
		"contains no PEM certificate":       {[]byte("text"), pair},
		"parse certificate and private key": {authority.Certificate, KeyPair{pair.Certificate, other.PrivateKey}},
		"verify own certificate":            {newTestAuthority(t).Certificate, pair},
		"expected ROLE.SITE.CLUSTER":        {authority.Certificate, authority.KeyPair},
	} {
		_, err := NewCredentials(input.authorities, input.pair)
		require.ErrorContains(t, err, expectedText)
	}
}

func TestReplaceAcceptsANewAuthorityButNoOtherIdentity(t *testing.T) {
	previous, next := newTestAuthority(t), newTestAuthority(t)
	both := slices.Concat(previous.Certificate, next.Certificate)
	credentials, err := NewCredentials(previous.Certificate, issueTestPair(t, previous, cluster.SiteA, cluster.NodeRole))
	require.NoError(t, err)
	first := credentials.NewTLSConfig().Certificates[0].Leaf

	require.ErrorContains(t, credentials.Replace(both, issueTestPair(t, next, cluster.SiteB, cluster.NodeRole)), "is for node.b.")
	require.ErrorContains(t, credentials.Replace(both, issueTestPair(t, next, cluster.SiteA, cluster.DirectoryRole)), "is for directory.a.")
	require.True(t, first.Equal(credentials.NewTLSConfig().Certificates[0].Leaf))

	require.NoError(t, credentials.Replace(both, issueTestPair(t, next, cluster.SiteA, cluster.NodeRole)))
	require.NoError(t, credentials.NewTLSConfig().Certificates[0].Leaf.CheckSignatureFrom(next.parsed.Leaf))
}
