package transfer_test

import (
	"encoding/json"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/transfer"
)

// The SDK's tests read the same file.
func TestReferencesFollowTheSharedVectors(t *testing.T) {
	var vectors struct {
		Clean        []string
		Unclean      []struct{ Text, Clean, Cause string }
		Twins, Emoji []struct {
			Text  string
			Twins []string
		}
	}
	must.NoError(t, json.Unmarshal(must.Get(os.ReadFile("testdata/references.json")), &vectors))
	for _, text := range vectors.Clean {
		if err := transfer.CheckReference(text); err != nil || transfer.CleanReference(text) != text {
			t.Errorf("%+q is not left alone: %v", text, err)
		}
	}
	for _, v := range vectors.Unclean {
		err := transfer.CheckReference(v.Text)
		if clean := transfer.CleanReference(v.Text); clean != v.Clean || err == nil || !strings.Contains(err.Error(), v.Cause) {
			t.Errorf("%+q is cleaned to %+q, with the error %v", v.Text, clean, err)
		} else if isWhole := v.Clean != "" && !strings.Contains(v.Cause, "U+FFFD"); isWhole != strings.HasSuffix(err.Error(), strconv.Quote(v.Clean)) {
			t.Errorf("%+q gets the wrong advice: %v", v.Text, err)
		}
	}
	for _, v := range vectors.Emoji {
		if twins := transfer.EmojiTwins(v.Text); !slices.Equal(twins, v.Twins) {
			t.Errorf("%+q has the twins %+q", v.Text, twins)
		}
	}
	for _, v := range vectors.Twins {
		if twins := transfer.ReferenceTwins(v.Text); !slices.Equal(twins, v.Twins) {
			t.Errorf("%+q has the twins %+q", v.Text, twins)
		}
	}
}

func FuzzACleanFormIsCleanAndItsTwinsAreNot(f *testing.F) {
	f.Add("\ufeff Jose\u0301\u200d\u200bx \r")
	f.Fuzz(func(t *testing.T, text string) {
		clean := transfer.CleanReference(text)
		must.NoError(t, transfer.CheckReference(clean))
		for _, twin := range transfer.ReferenceTwins(clean) {
			if transfer.CheckReference(twin) == nil {
				t.Errorf("%+q and %+q can both be paid", clean, twin)
			}
		}
	})
}
