package clustermap

import "context"

// encryptKey says whether an operator wants old data encrypted. It is mirrored, as the paused jobs are.
const encryptKey = "encrypt"

// AskForEncryption begins that work, or ends it. An end is stored too, so that a restore does not put back an earlier beginning.
func (c Controls) AskForEncryption(ctx context.Context, asked bool) error {
	return c.Set(ctx, map[string]any{encryptKey: asked})
}

// EncryptionAsked goes by this site's member.
func (r Records) EncryptionAsked(ctx context.Context) (asked bool, _ error) {
	err := r.Read(ctx, encryptKey, &asked)
	return asked, err
}
