package s3

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"
)

const maxPolicyBytes = 20 << 10

// bucketPolicy is a policy that only allows public reads, with what it allows.
type bucketPolicy struct {
	Document        string   `json:"document"`
	PublicPrefixes  []string `json:"public_prefixes,omitempty"`
	IsListingPublic bool     `json:"public_listing,omitempty"`
}

// oneOrMany is a list that a policy may write as its only element.
type oneOrMany[Element any] []Element

// UnmarshalJSON implements json.Unmarshaler.
func (l *oneOrMany[Element]) UnmarshalJSON(encoded []byte) error {
	if encoded[0] != '[' {
		encoded = slices.Concat([]byte("["), encoded, []byte("]"))
	}
	return json.Unmarshal(encoded, (*[]Element)(l))
}

func newMalformedPolicy(format string, arguments ...any) error {
	return newBadRequest("MalformedPolicy", format, arguments...)
}

func parsePolicy(encoded []byte, bucketName string) (bucketPolicy, error) {
	var document struct{ Statement oneOrMany[json.RawMessage] }
	if err := json.Unmarshal(encoded, &document); err != nil || len(document.Statement) == 0 {
		return bucketPolicy{}, newMalformedPolicy("the policy must be a JSON object with at least one Statement")
	}
	policy := bucketPolicy{Document: string(encoded)}
	for _, statement := range document.Statement {
		if err := policy.addStatement(statement, "arn:aws:s3:::"+bucketName); err != nil {
			return bucketPolicy{}, err
		}
	}
	return policy, nil
}

func (p *bucketPolicy) addStatement(encoded []byte, bucketARN string) error {
	var members map[string]json.RawMessage
	var statement struct {
		Effect           string
		Action, Resource oneOrMany[string]
	}
	if json.Unmarshal(encoded, &members) != nil || json.Unmarshal(encoded, &statement) != nil {
		return newMalformedPolicy("a Statement must be an object whose Effect, Action and Resource are strings")
	}
	for name := range members {
		if !slices.Contains([]string{"Sid", "Effect", "Principal", "Action", "Resource"}, name) {
			return newNotImplemented("%q in a policy", name)
		}
	}
	var principal bytes.Buffer
	_ = json.Compact(&principal, members["Principal"]) // an absent one stays empty
	if statement.Effect != "Allow" || !slices.Contains([]string{`"*"`, `{"AWS":"*"}`, `{"AWS":["*"]}`}, principal.String()) {
		return newNotImplemented(`a Statement without "Effect": "Allow" and "Principal": "*"`)
	}
	if len(statement.Action) == 0 || len(statement.Resource) == 0 {
		return newMalformedPolicy("a Statement needs an Action and a Resource")
	}
	for _, action := range statement.Action {
		if !slices.Contains([]string{"s3:GetObject", "s3:ListBucket", "s3:GetBucketLocation"}, action) {
			return newNotImplemented("the public action %q", action)
		}
	}
	for _, arn := range statement.Resource {
		pattern, isObject := strings.CutPrefix(arn, bucketARN+"/")
		switch prefix, hasWildcard := strings.CutSuffix(pattern, "*"); {
		case arn == bucketARN:
			p.IsListingPublic = p.IsListingPublic || slices.Contains(statement.Action, "s3:ListBucket")
		case !isObject:
			return newMalformedPolicy("Resource %q is not in %s", arn, bucketARN)
		case !hasWildcard || strings.ContainsAny(prefix, "*?$"):
			return newNotImplemented("a Resource other than %s/PREFIX*", bucketARN)
		case slices.Contains(statement.Action, "s3:GetObject"):
			p.PublicPrefixes = append(p.PublicPrefixes, prefix)
		}
	}
	return nil
}

func (r *request) putBucketPolicy() error {
	encoded, err := r.readDocument(maxPolicyBytes)
	if err != nil {
		return err
	}
	policy, err := parsePolicy(encoded, r.bucketName)
	if err != nil {
		return err
	}
	return r.respondNoContent(r.updateSettings(func(settings *bucketSettings) error {
		if settings.Policy = policy; settings.AccessBlock.BlockPublicPolicy {
			return newAccessDenied("the bucket's BlockPublicPolicy refuses a policy for public reads")
		}
		return nil
	}))
}

func (r *request) getBucketPolicy() error {
	if err := r.loadBucket(); err != nil {
		return err
	}
	if r.settings.Policy.Document == "" {
		return newError(fasthttp.StatusNotFound, "NoSuchBucketPolicy", "the bucket has no policy")
	}
	return r.respondDocument("application/json", []byte(r.settings.Policy.Document))
}

func (r *request) deleteBucketPolicy() error {
	return r.respondNoContent(r.updateSettings(func(settings *bucketSettings) error {
		settings.Policy = bucketPolicy{}
		return nil
	}))
}
