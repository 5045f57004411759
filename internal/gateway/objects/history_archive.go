package objects

import (
	"bytes"
	"context"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// historyArchiveGroup is the metadata.UploadOrigin.PartGroup that keeps an archive out of the usage.
const historyArchiveGroup = 0x68697374

// StoreHistoryArchive serves protocol.StoreHistoryArchive. The ID is a named one, so no client can read or delete the object.
func (s *Service) StoreHistoryArchive(ctx context.Context, request protocol.StoreHistoryArchiveRequest) (string, error) {
	upload, err := s.AdmitUpload(ctx, int64(len(request.Content)), 0)
	if err != nil {
		return "", err
	}
	defer upload.Close()
	upload.origin = metadata.UploadOrigin{PartGroup: historyArchiveGroup}
	id, err := upload.StoreObject(Content{
		Body: bytes.NewReader(request.Content), IsNamed: true, TTL: request.TTL,
		VerifyBody: func(uint32) error { return nil }, IsAbandoned: func() bool { return false },
	})
	if err != nil {
		return "", err
	}
	return id.FormatUnsigned(), nil
}

// ReadHistoryArchive serves protocol.ReadHistoryArchive.
func (s *Service) ReadHistoryArchive(ctx context.Context, unsignedID string) ([]byte, error) {
	id, err := objectid.Parse(unsignedID)
	if err != nil {
		return nil, err
	}
	if isExpired, _ := s.ExpiryClock.IsExpired(id); isExpired { // without a confirmed time, the read decides
		return nil, errcode.ErrDeleted
	}
	return s.readInternalObject(ctx, id)
}
