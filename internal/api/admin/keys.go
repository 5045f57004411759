package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const keysPath = "/keys"

// KeyAttributes are those of a line of a token file. In a request, each but Tenant is optional.
type KeyAttributes struct {
	Tenant   string   `json:"tenant"`
	Name     string   `json:"name,omitempty"`
	Scopes   []string `json:"scopes,omitzero"`
	Priority string   `json:"priority,omitempty"`
	Rate     float64  `json:"rate,omitempty"`
}

// KeyRequest creates a key. With a Secret from auth.GenerateKeySecret, it may be repeated.
type KeyRequest struct {
	KeyAttributes
	Secret string `json:"secret,omitempty"`
}

// Key describes a key without its secret.
type Key struct {
	AccessKey string `json:"access_key"`
	KeyAttributes
	CreatedAt time.Time `json:"created_at"`
	RevokedAt time.Time `json:"revoked_at,omitzero"`
}

// KeyChange is a key as one site has committed it.
type KeyChange struct {
	Key
	// Secret is the bearer token and the S3 secret key. Only the creation returns it.
	Secret string `json:"secret,omitempty"`
	Replication
}

func (a KeyAttributes) formatAttributes() []string {
	attributes := []string{"tenant=" + a.Tenant}
	if a.Name != "" {
		attributes = append(attributes, "name="+a.Name)
	}
	if a.Scopes != nil {
		attributes = append(attributes, "scopes="+strings.Join(a.Scopes, ","))
	}
	if a.Priority != "" {
		attributes = append(attributes, "priority="+a.Priority)
	}
	if a.Rate != 0 {
		attributes = append(attributes, fmt.Sprint("rate=", a.Rate))
	}
	return attributes
}

func describeKey(record metadata.Credential) Key {
	key := Key{
		AccessKey: record.AccessKey, CreatedAt: time.Unix(record.CreatedUnix, 0).UTC(),
		KeyAttributes: KeyAttributes{Tenant: record.TenantName, Name: record.Name, Scopes: auth.Scope(record.Scopes).ListNames(), Rate: record.Rate},
	}
	if record.IsBatch {
		key.Priority = "batch"
	}
	if record.IsRevoked() {
		key.RevokedAt = time.Unix(record.RevokedUnix, 0).UTC()
	}
	return key
}

func describeKeyChange(change protocol.TenancyChange, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	record := change.Records.Credentials[0]
	return KeyChange{describeKey(record), record.Secret, describeReplication(change)}, nil
}

func listKeys(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	response, err := rpc.CallDirectory(r.Context(), directory, protocol.SyncTenancy, metadata.TenancyDigests{})
	keys := []Key{}
	for _, record := range response.Records.Credentials {
		keys = append(keys, describeKey(record))
	}
	slices.SortStableFunc(keys, func(left, right Key) int {
		return cmp.Or(cmp.Compare(left.Tenant, right.Tenant), left.CreatedAt.Compare(right.CreatedAt))
	})
	return keys, err
}

func createKey(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	request, err := decodeBody[KeyRequest](r)
	if err != nil {
		return nil, err
	}
	token, err := auth.ParseKey(cmp.Or(request.Secret, auth.GenerateKeySecret()), request.formatAttributes())
	if err != nil {
		return nil, errcode.Errorf(errcode.Invalid, "%v", err)
	}
	return describeKeyChange(rpc.CallDirectory(r.Context(), directory, protocol.CreateCredential, metadata.Credential{
		AccessKey: auth.DeriveAccessKey(token.Secret), Secret: token.Secret, TenantName: request.Tenant,
		Name: token.Name, Scopes: uint8(token.Scopes), IsBatch: token.IsBatch, Rate: token.Rate,
	}))
}

func revokeKey(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return describeKeyChange(rpc.CallDirectory(r.Context(), directory, protocol.RevokeCredential, r.PathValue("key")))
}

// ListKeys returns the keys that site has, including the revoked ones.
func (c *Client) ListKeys(ctx context.Context, site cluster.Site) ([]Key, error) {
	return sendToSite[[]Key](ctx, c, site, http.MethodGet, keysPath, nil)
}

// CreateKey needs only site.
func (c *Client) CreateKey(ctx context.Context, site cluster.Site, request KeyRequest) (KeyChange, error) {
	return sendToSite[KeyChange](ctx, c, site, http.MethodPost, keysPath, request)
}

// RevokeKey needs only site.
func (c *Client) RevokeKey(ctx context.Context, site cluster.Site, accessKey string) (KeyChange, error) {
	return sendToSite[KeyChange](ctx, c, site, http.MethodDelete, keysPath+"/"+url.PathEscape(accessKey), nil)
}
