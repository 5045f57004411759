package s3

import (
	"cmp"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/gateway/names"
)

const accessBlockRoot = "PublicAccessBlockConfiguration"

// accessBlock refuses or suspends the public access to a bucket, whatever the ACLs of its objects.
type accessBlock struct {
	BlockPublicACLs       bool `xml:"BlockPublicAcls" json:"block_acls,omitempty"`
	IgnorePublicACLs      bool `xml:"IgnorePublicAcls" json:"ignore_acls,omitempty"`
	BlockPublicPolicy     bool `json:"block_policy,omitempty"`
	RestrictPublicBuckets bool `json:"ignore_policy,omitempty"`
}

func (b accessBlock) checkACL(acl names.ACL) error {
	if acl == names.PublicACL && b.BlockPublicACLs {
		return newAccessDenied("the bucket's BlockPublicAcls refuses the ACL public-read")
	}
	return nil
}

func (r *request) putAccessBlock() error {
	var block accessBlock
	if err := cmp.Or(r.readXML(accessBlockRoot, maxConfigurationBytes, &block), r.requireVersion6()); err != nil {
		return err
	}
	return r.setAccessBlock(block)
}

func (r *request) deleteAccessBlock() error {
	return r.respondNoContent(r.setAccessBlock(accessBlock{}))
}

func (r *request) setAccessBlock(block accessBlock) error {
	return r.updateSettings(func(settings *bucketSettings) error {
		settings.AccessBlock = block
		return nil
	})
}

func (r *request) getAccessBlock() error {
	if err := r.loadBucket(); err != nil {
		return err
	}
	if r.settings.AccessBlock == (accessBlock{}) {
		return newError(fasthttp.StatusNotFound, "NoSuchPublicAccessBlockConfiguration", "the bucket blocks no public access")
	}
	return r.respondXML(accessBlockRoot, r.settings.AccessBlock)
}
