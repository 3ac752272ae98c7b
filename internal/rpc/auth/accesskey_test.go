package auth

import "testing"

func FuzzVerifyTokenSecret(f *testing.F) {
	const accessKeyID = "QKAAAAAAAAAAAAAAAAAA"
	key := SigningKey("key")
	valid := key.DeriveTokenSecret(accessKeyID)
	for _, secret := range []string{valid, valid[:len(valid)-1], accessKeyID, accessKeyID + "_", "QKB" + valid[3:], SigningKey("other").DeriveTokenSecret(accessKeyID)} {
		f.Add(secret)
	}
	f.Fuzz(func(t *testing.T, secret string) {
		if id, err := key.VerifyTokenSecret(secret); (err == nil) != (secret == valid) || err == nil && id != accessKeyID {
			t.Fatalf("secret %q gave id %q and error %v", secret, id, err)
		}
	})
}
