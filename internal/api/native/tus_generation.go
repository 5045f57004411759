package native

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/signedurl"
)

// generationExtension precedes a substitute's generation in the location of its uploads. Older builds ignore it, like any file extension.
const generationExtension = ".g"

func (g *Gateway) formatUploadLocation(id string) string {
	if generation := g.Client.GetIdentity().Generation; generation > 0 {
		return fmt.Sprintf("%s/%s%s%d", signedurl.UploadsPath, id, generationExtension, generation)
	}
	return signedurl.UploadsPath + "/" + id
}

// checkUploadGeneration refuses an upload of a substitute that the gateway does not know. The registers of the replaced
// site would answer that it does not exist.
func (g *Gateway) checkUploadGeneration(path, idText []byte) error {
	_, digits, _ := bytes.Cut(path, []byte(generationExtension))
	generation, _ := strconv.ParseUint(string(digits), 10, 32) // zero without the extension
	credentials := g.Client.GetCredentials()
	known := credentials.GetPeerGeneration()
	if bytes.HasPrefix(idText, []byte(credentials.Identity.Site.String())) {
		known = credentials.Identity.Generation
	}
	if cluster.SiteGeneration(generation) <= known {
		return nil
	}
	return frontend.NewError(frontend.ErrUnavailable.Status, frontend.ErrUnavailable.Code, "the upload belongs to a substitute site that this gateway does not know")
}
