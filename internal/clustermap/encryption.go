package clustermap

import "context"

// encryptKey is there while an operator wants old data encrypted. To lose it only stops that job.
const encryptKey = "encrypt"

// AskForEncryption begins that, or ends it.
func (r Records) AskForEncryption(ctx context.Context, asked bool) error {
	var value any
	if asked {
		value = true
	}
	return r.Set(ctx, map[string]any{encryptKey: value})
}

// EncryptionAsked goes by this site's member.
func (r Records) EncryptionAsked(ctx context.Context) (asked bool, _ error) {
	err := r.Read(ctx, encryptKey, &asked)
	return asked, err
}
