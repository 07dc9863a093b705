# One early worker made the others delete their images

State: fixed

- **Found by** a tester of cells (a model). After a power cut, five of six workers came back 15 s late, and the proof began again.
- **Cause.** The leader took up an image whose base was not whole, and then treated all images as damaged.
- **Fix.** A label lists its pieces, so such a cut is passed over. Images of a cut that would have more than the search has regained are kept through later checkpoints, and a leaver with one is kept for two minutes.
- **Cost.** Their disk. A worker that comes alone, over two minutes before enough others, and is not taken into the group, still loses its image.
- **Test.** `CellLaps.ImagesAreKeptForWorkersThatComeBackOneByOne`.
