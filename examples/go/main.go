// Command go uploads a file, reads it back and deletes it.
//
//	HAYSTORE_URL=http://127.0.0.1:9000 HAYSTORE_TOKEN=... go run ./examples/go cat.jpg
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"mime"
	"os"
	"path/filepath"
	"strings"

	"github.com/mipic/haystore/client"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go run ./examples/go FILE")
	}
	if err := runExample(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func runExample(ctx context.Context, path string) error {
	store, err := client.New(client.Options{
		URLs:  strings.Split(os.Getenv("HAYSTORE_URL"), ","),
		Token: os.Getenv("HAYSTORE_TOKEN"),
	})
	if err != nil {
		return err
	}
	defer store.Close()

	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := store.Put(ctx, file, mime.TypeByExtension(filepath.Ext(path)))
	if err != nil {
		return err
	}
	fmt.Println("uploaded", info.ID)

	reader, err := store.Get(ctx, info.ID)
	if errors.Is(err, client.ErrNotFound) {
		return errors.New("the object has been deleted")
	} else if err != nil {
		return err
	}
	defer reader.Close()
	size, err := io.Copy(io.Discard, reader) // fails with client.ErrChecksum if a byte changed
	if err != nil {
		return err
	}
	fmt.Println("read", size, "bytes")

	if err := store.Delete(ctx, info.ID); err != nil {
		return err
	}
	fmt.Println("deleted")
	return nil
}
