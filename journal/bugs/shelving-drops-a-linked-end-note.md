# Shelving deleted an end's note that was a link

- **Found by** a model tester of the newest fixes. On a disk that was full at the end, that note is the only word of it, so `pset wait` failed on the shelf.
- **Cause.** The move first asked whether the file was there, and that followed the link.
- **Fix.** It renames without asking, and takes "no such file" for an answer.
- **Test.** `Shelves.TakeAnEndNoteThatIsALinkAndGiveItBack`, seen to fail without the fix.
