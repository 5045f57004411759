package client_test

import (
	"testing"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/dialtest"
)

func TestTransportUsesTheCachingResolver(t *testing.T) {
	dialtest.RequireCachingResolver(t, client.NewTransport().DialContext)
}
