// Package formats_test pins the encoding of every message, replicated command and stored record.
package formats_test

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cli/backup"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/gateway/migration"
	"github.com/mipic/haystore/internal/gateway/names"
	_ "github.com/mipic/haystore/internal/node" // imports every package that declares a method
	"github.com/mipic/haystore/internal/protocol"
	tablestate "github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/testing/schematest"
)

// listCBORTypes returns every type that is sent or stored as CBOR, by a name that is independent of its Go name.
func listCBORTypes() map[string]reflect.Type {
	types := map[string]reflect.Type{"file/routes": reflect.TypeFor[protocol.FollowRoutesResponse]()}
	for _, schema := range protocol.ListSchemas() {
		types["rpc/"+schema.Name+" request"], types["rpc/"+schema.Name+" response"] = schema.Request, schema.Response
	}
	for prefix, group := range map[string]map[string]reflect.Type{
		"command/": state.CommandTypes, "state/": state.RecordTypes, "consensus/": consensus.RecordTypes,
		"table/": tablestate.RecordTypes, "names/": names.RecordTypes, "migration/": migration.RecordTypes,
	} {
		for name, serialized := range group {
			types[prefix+name] = serialized
		}
	}
	return types
}

func TestEverySerializedFieldHasATag(t *testing.T) {
	for name, serialized := range listCBORTypes() {
		assert.Empty(t, schematest.FindUntaggedFields(serialized, "cbor", "json"), "fields of %s without a cbor tag", name)
	}
	for _, value := range []any{backup.Header{}, metadata.SyncRecords{}, admin.Status{}} {
		assert.Empty(t, schematest.FindUntaggedFields(reflect.TypeOf(value), "json"), "fields of %T without a json tag", value)
	}
}
